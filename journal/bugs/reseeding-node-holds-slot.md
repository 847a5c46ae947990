# Bug: a reseeding node keeps its dead session's slot

Found on the release build of 0.2.0 by an independent tester of the slots (a model). A node that restarted
within 1 s and then had to reseed kept the slot acquired until the reseed ended.

Cause: the node can log its restart only after it has caught up, and the primary revoked only the sessions of
unreachable peers.

Fix: a peer also counts as lost while its connection has another incarnation than its last logged command. No
cost.

Test: `test_restart_releases_a_slot_before_the_reseed_ends` in
`tests/integration/test_late_slot_commands.py`.
