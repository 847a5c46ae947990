# Statements that execute each other overflowed the stack

- **Found by.** An independent tester of the code (a model).
- **Symptom.** SIGSEGV for a cycle of prepared EXECUTE statements.
- **Cause.** Neither their execution nor their preparation after a session move limited the recursion.
- **Fix.** Both allow 32 levels, and then report 54001. A first version only detected cycles in the preparation,
  which left long chains.
- **Test.** `test_statements_that_execute_each_other` and `test_long_chain_of_statements_after_a_move` in
  `tests/integration/test_failing_statements.py`.
