# Bug: lean mode returns late after a failed creation

Found by a reader of the manual and the journal (a model). If a node failed while it created a slot, two
`CHECKPOINT` statements could finish with rich mode still on.

Cause: the primary revokes the creation only after the node has been unreachable for 1 s, and a checkpoint did
not wait for that.

Fix: `CHECKPOINT` waits, for at most 5 s, until the creations that other nodes have begun are finished or
revoked. Cost: that wait.

Test: `test_lean_mode_returns_two_checkpoints_after_a_creator_fails` in
`tests/integration/test_late_slot_commands.py`.

What remains: a cancelled creation whose request has not reached the primary can still turn rich mode on,
until the release behind it is applied. The primary cannot know of that request.

`test_slots_behind_a_partition` in `tests/known_issues` shows that.
