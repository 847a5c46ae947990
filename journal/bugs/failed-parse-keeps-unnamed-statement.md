# Bug: a failed Parse keeps the unnamed statement

**Found by** an independent tester of the session fixes (a model).

**Symptom.** After a large Parse was cancelled in its wait for memory, Bind and Execute ran the previous unnamed
statement instead of failing with 26000. So they did after a Parse that got 40001 for a lost implicit transaction.

**Cause.** Both errors are raised before the message's handler, which removes that statement.

**Fix.** They now remove it too, for a Query and an unnamed Parse.

**Test.** `test_canceled_message_removes_the_statement_that_it_replaces` in
`tests/integration/test_message_memory_waits.py`, and `test_parse_in_a_lost_transaction_removes_the_unnamed_statement`
in `tests/integration/test_link_failures.py`.
