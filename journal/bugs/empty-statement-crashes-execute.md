# EXECUTE of an empty statement crashed the node

- **Found by.** An independent tester of the code (a model).
- **Symptom.** SIGSEGV after a Parse message that had only a comment.
- **Cause.** `open_cursor` assumed a plan or a utility.
- **Fix.** `EXECUTE` returns its own tag for an empty statement.
- **Test.** `test_execute_of_an_empty_statement` in `tests/integration/test_failing_statements.py`.
