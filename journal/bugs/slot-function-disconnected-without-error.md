# Bug: a slot function is disconnected without an error

Found by an independent tester of histories (a model). Release 0.2.0 has it too. If a primary has no quorum for over
8.4 s during a drop, creation, advance or poll, the socket could close without 08007 or 40001. Nothing is lost.

Cause, from reading: `DemotionPolicy` interrupts a statement 5 s after the node has stepped down, and closes its socket
1 s later. `commit_command` ignores that interrupt, and the release after an error also waits 1 s.

Fix: a direct session in such a wait gets a fatal interrupt instead, and another second to send its error. A relayed
session is still closed, because its relay can move it and otherwise reports 08007 itself. So is one that waits for the
disk, which no interrupt ends.

Test: `test_drop_without_a_quorum_gets_an_error` in `tests/integration/test_slot_lifetimes.py`.
