# REPEATABLE READ missed changes of a locked row

- **Found by.** An independent tester of the lock fixes (a model).
- **Symptom.** `FOR KEY SHARE` returned a row that one transaction had deleted, if another had inserted its key
  again. A statement waited for a third transaction's lock on a row that had already changed, and could get 40P01.
  A parent's deletion succeeded after it had waited for the deletion of a child. PostgreSQL gives 40001 each time.
- **Cause.** REPEATABLE READ did not retain the log of deleted and moved keys, and compared versions only after
  the wait. The search for child rows started again when one had gone, as under READ COMMITTED.
- **Fix.** A read-write transaction retains that log. It compares the row's newest version with its snapshot
  before a wait, and again after each commit that writes the key. A child that has gone gives 40001.
- **Cost and scope.** While such a transaction is open, the primary keeps each deleted key: 8 MiB of them in
  memory, and the rest on disk. A contended lock costs it a few more reads.
- **Not changed.** After another transaction's upsert, `SAVEPOINT`, `FOR UPDATE` and `UPDATE`, `FOR KEY SHARE`
  gets 40001 although PostgreSQL returns the row. PostgreSQL gives 40001 too without the savepoint, or with an
  `UPDATE` for the upsert. Its answer thus depends on how it stores the lock, and Walshift keeps one rule.
- **Test.** `test_key_share_notices_a_row_that_left_its_key`, `test_repeatable_read_does_not_wait_for_a_changed_row`
  and `test_child_that_changes_during_the_wait_fails_repeatable_read` in `tests/integration/test_isolation.py`.
