# Bug: token reusable on other nodes

**Found by** a review (a model) of the project's manual and journal; an independent tester of the sessions (a
model) reproduced it.

**Symptom.** A used token, or that of a terminated session, was accepted by the other nodes until it expired.

**Cause.** Each node knew only its own revocations.

**Fix.** Members send each other signed revocations on their relay links, and the whole list on each new link. A
terminated session that has already resumed ends when its revocation arrives. Revocations are not in the log, which
would add a commit to each move: one is lost if its node dies before it has sent it, or if all members restart
within the token's five minutes. Only a termination now revokes a session's last token, not every 57P01.

**Test.** `test_terminated_session_does_not_resume_on_another_node` in
`tests/integration/test_former_primaries.py`.

**Cost.** Members keep links to each other once there is a relayed session.
