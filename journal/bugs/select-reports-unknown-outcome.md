# Bug: select reports unknown outcome

**Found by** an independent tester of the sessions (a model), on release 0.2.0.

**Symptom.** A crash gave 08007 for a partly answered `SELECT` in the extended protocol, for a batch in an open
block, and for a login.

**Cause.** The relay took every ParseComplete and CommandComplete for irrevocable.

**Fix.** It counts the completed Parse and Close messages and notes `BEGIN`. The next primary restores those
statements and the failed block, and gives 40001. A lost login gets 57P03. A request stays irrevocable once the
client has seen `COMMIT`, `ROLLBACK`, `DISCARD` or a session-level lock.

**Test.** `test_partly_answered_request_fails_on_a_usable_connection` in `tests/integration/test_link_failures.py`.

**Cost.** New fields in a resumption.
