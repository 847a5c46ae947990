# FOR KEY SHARE returned the old version of a row

- **Found by.** An independent tester of the core (a model).
- **Symptom.** After FOR UPDATE and an update of another column, the reader got a version that no longer existed
  and that failed its condition in the new one. PostgreSQL checks the row again, or gives 40001.
- **Cause.** The snapshot's row stood whenever the keys were equal, whatever lock the writer had held.
- **Fix.** A second key update log has the rows that a commit wrote after it had locked them FOR UPDATE. The
  snapshot's row stands only if that log has no later entry for it. A first fix marked the waiters in the lock
  table instead, and so missed later readers and spilled writers.
- **Cost and scope.** An entry for each such row, of which up to 8 MiB stay in memory and the rest go to disk.
  Statements with a locking clause and read-write `REPEATABLE READ` transactions retain them. The log need not
  reach back to an imported snapshot, so there FOR KEY SHARE gets 40001 for any newer version.
- **Test.** `test_key_share_that_has_waited_rechecks_the_row` and
  `test_key_share_notices_a_committed_exclusive_lock` in `tests/integration/test_isolation.py`.
