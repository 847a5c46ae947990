# Bug: token reusable on other nodes

**Found by** a review (a model) of the project's manual and journal; an independent tester of the sessions (a
model) reproduced it.

**Symptom.** A used token, or that of a terminated session, was accepted by the other nodes until it expired.

**Cause.** Each node knew only its own revocations.

**Fix.** Members send each other signed revocations on their relay links, and the whole list on each new link. A
terminated session that has already resumed ends when its revocation arrives. Only a termination now revokes a
session's last token, not every 57P01.

The first fix kept them only in memory, so a restart of all members lost them. Each node now also saves them in
the file `revoked_tokens`: every second, before a terminated session ends, and at shutdown. They are not in the
log, which would add a commit to each move. If all members are killed within a second of a move, its old token is
still accepted.

**A withdrawn attempt** made a moved session wait for the file before its first response. That passed the test of a
kill, but put about three syncs into every move. With syncs of 20 and 50 ms, the response took 74 and 144 ms instead
of 3 and 5 (medians of nine moves, testing build, loaded machine), of a switchover's 200 ms. It also left a window
that no fix can close: a used token must stay valid until the relay has its successor, because a kill can lose that.

**Test.** `test_terminated_session_does_not_resume_on_another_node` in
`tests/integration/test_former_primaries.py`, and the tests `*_after_a_restart` in
`tests/integration/test_session_tokens.py`.

**Cost.** Members keep links to each other once there is a relayed session.

`test_used_token_is_refused_after_a_kill` in `tests/known_issues` shows the reuse after a kill.
