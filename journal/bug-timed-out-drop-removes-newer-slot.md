# Bug: a timed-out drop removes a newer slot

Found on the release build of 0.2.0 by an independent tester of the slots (a model). A drop on a partitioned
node timed out. The consumer dropped and created the slot on the new primary, and the end of the partition
removed that new slot.

Cause: a node retransmits a command until it replays it, also after the session has ended, and a drop named
its slot only by name.

Fix: a slot stores the end of its create record, and a drop carries the LSN that its node had applied. Replay
refuses a drop of a later slot. If the session still waits, its node merely lagged, so it drops again.
Withdrawing the command at the timeout was rejected, because a copy of it can already be in a socket.

Tests: `test_late_drop_keeps_a_newer_slot` and `test_lagging_standby_drops_a_slot_that_it_has_not_applied` in
`tests/integration/test_late_slot_commands.py`.

Cost: cluster version 3, so a slot from before the upgrade's end has no protection. A lagging standby needs a
second round trip.
