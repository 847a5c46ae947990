# Statements that execute each other overflowed the stack

- **Found by.** An independent tester of the code (a model).
- **Symptom.** SIGSEGV for a cycle of prepared EXECUTE statements.
- **Cause.** Neither their execution nor their preparation after a session move limited the recursion.
- **Fix.** Execution allows 32 levels, and preparation detects a cycle. Both report 54001.
- **Cost and scope.** By reading, a very long chain without a cycle can still overflow the stack when a moved
  session prepares it.
- **Test.** `test_statements_that_execute_each_other` in `tests/integration/test_failing_statements.py`.
