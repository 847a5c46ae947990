# Bug: a timed-out drop removes a newer slot

Found on the release build of 0.2.0 by an independent tester of the slots (a model). A drop on a partitioned
node timed out. The consumer dropped and created the slot on the new primary, and the end of the partition
removed that new slot.

Cause: a node retransmits a command until it replays it, also after the session has ended, and a drop named
its slot only by name.

Fix: a slot stores the end of its create record, and a drop carries the LSN that its node had applied. Replay
refuses a drop of a later slot. If the node merely lagged, it drops again. My first version always did, and an
independent tester of that fix (a model) removed a newer slot through a session whose client had left. A drop
now gets 40001 instead if its client has disconnected, or if the term changed or the node lost its primary
meanwhile. Withdrawing the command at the timeout was rejected, because a copy of it can already be in a
socket.

Tests: `test_late_drop_keeps_a_newer_slot`, `test_drop_of_a_client_that_has_left_keeps_a_newer_slot` and
`test_lagging_standby_drops_a_slot_that_it_has_not_applied` in `tests/integration/test_late_slot_commands.py`.

Cost: cluster version 3, so a slot from before the upgrade's end has no protection. A lagging standby needs a
second round trip.
