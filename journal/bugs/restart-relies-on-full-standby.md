# Bug: a rolling restart relies on a standby with a full disk

Found by an independent tester of the operator's tools (a model). `cluster restart` stopped the only standby that
could store commits. It also waited without end for the full node to catch up, and held the maintenance lock.

Cause: both the check before a restart and the wait after it looked only at roles.

Fix: a commit quorum of the other nodes must have no full disk, no stalled stream and no large lag. The wait, which
`add-node` shares, fails after 10 s of a problem, as that of `cluster up` does.

Test: `test_restart_does_not_rely_on_a_standby_with_a_full_disk` in `tests/integration/test_degraded_operations.py`.

Cost: a cluster whose disks are all full restarts only with `cluster down` and `cluster up`.
