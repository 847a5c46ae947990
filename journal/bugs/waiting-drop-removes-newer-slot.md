# Bug: a waiting drop removes a newer slot

Found by independent testers of the slots and of histories (models). `DROP_REPLICATION_SLOT ... WAIT` waited on a
node that was then paused. Its client gave up, and dropped and created the slot elsewhere. When the node
returned, it removed the new slot.

Cause: after the wait, the session submitted a new command with the node's current LSN, which bypassed the
[fix for late drops](timed-out-drop-removes-newer-slot.md). A plain drop's wait for a pending release did too.

Fix: each later attempt is limited to the slot that the session waited for, and gets 40001 for another one. It
is not made if the client has disconnected.

Test: `test_waiting_drop_keeps_a_newer_slot` in `tests/integration/test_late_slot_commands.py`. Cost: none known.

`test_open_upgrade_bugs.py` in `tests/known_issues` shows that the bug remains below cluster version 3.
