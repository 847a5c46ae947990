# Cascading key updates succeed where PostgreSQL gives 23503

- **Found by.** An independent tester of the row lock fixes (a model), in 11 of 1,704 random cascades.
- **Cause.** When a transaction updates a row twice, PostgreSQL checks all its foreign keys, also the unchanged
  ones. That check can run before the cascade that repairs such a key. Walshift checks only changed keys, and
  finds the other violations from the parent's side.
- **No fix.** The result is valid, and in the test PostgreSQL gives the same rows once that check is deferred. Of
  5,152 further random statements, with all but `RESTRICT` actions and with deferred keys, none left an orphan.
  30 had a 23503 for a child row only in PostgreSQL, and all others had PostgreSQL's rows or SQLSTATE.
- **Test.** `test_row_that_two_cascades_update_is_checked_in_its_final_state` in
  `tests/integration/test_foreign_keys.py`.
