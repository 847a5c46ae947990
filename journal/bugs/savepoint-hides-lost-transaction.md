# Bug: savepoint hides lost transaction

**Found by** an independent tester of the sessions (a model), on release 0.2.0.

**Symptom.** After a change of primary, a driver's own `ROLLBACK TO SAVEPOINT` took the only 40001. `commit()` then
returned normally in psycopg 3 and pgjdbc, and nothing was stored.

**Cause.** `COMMIT` of a lost block failed only while the loss was unreported. Afterward it answered with the tag
`ROLLBACK`, which drivers do not check.

**Fix.** `COMMIT` of a lost block always gets 40001, also after a second move.
`test_open_transaction_fails_on_a_usable_connection` expected the old answer, and now expects the error.

**Test.** `test_commit_fails_after_the_driver_has_consumed_the_error` in `tests/integration/test_link_failures.py`.

**Cost.** A block that had failed before its move also gets 40001 instead of the tag `ROLLBACK`.
