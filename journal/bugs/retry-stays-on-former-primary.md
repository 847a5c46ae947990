# Bug: retry stays on former primary

**Found by** an independent tester of the sessions (a model), on release 0.2.0.

**Symptom.** A direct session that retried with `ROLLBACK; BEGIN` or `ROLLBACK AND CHAIN` got 40001 forever.

**Cause.** A session moved only while it was idle between two messages.

**Fix.** A failed block moves too, as a lost block with its modes. If the node is the primary again, the block
becomes a lost one there, so that no savepoint revives it.

**Test.** `test_session_that_is_never_idle_moves` in `tests/integration/test_former_primaries.py`.
