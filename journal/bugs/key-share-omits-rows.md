# FOR KEY SHARE omitted rows whose key had just changed

- **Found by.** An independent tester of transactions (a model).
- **Symptom.** After a wait for an update of 2,000 primary keys, the query returned 0 to 1,997 rows.
- **Cause.** A commit releases its keys one by one. The waiter followed the row to its new key, whose lock does
  not conflict with FOR KEY SHARE, and found no version there yet.
- **Fix.** A statement that follows a key update first waits until that commit is visible.
- **Cost and scope.** Following a moved row takes a quorum round trip.
- **Test.** `test_key_share_follows_rows_while_their_locks_are_released` in
  `tests/integration/test_isolation.py`.
