# FOR UPDATE returned one row twice

- **Found by.** An independent tester of transactions (a model).
- **Symptom.** After a wait for a transaction that deleted one row and moved another onto its key, the moved row
  came twice.
- **Cause.** The log of key updates had no deletions, so the deleted row resolved to whichever row had its key.
- **Fix.** The log also has deletions; see [the recheck's differences](read-committed-recheck-differs.md).
- **Test.** `test_new_row_with_the_key_of_an_old_one_is_another_row` in `tests/integration/test_isolation.py`.
