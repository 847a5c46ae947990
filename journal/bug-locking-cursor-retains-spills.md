# An idle locking cursor retained spill files

- **Found by.** An independent tester of the row lock fixes (a model).
- **Symptom.** One idle `FOR UPDATE` cursor kept the spill file of each large DELETE, until writers got 53400.
  0.2.0 kept only those of large updates of a primary key.
- **Cause.** The key update log retained a commit's whole spill for every older statement that locks rows.
- **Fix.** If a statement still retains the spill once its commit is visible, the committer copies the keys to
  the log's shared index and frees the file. Retention by table was rejected, because it leaves the bug for the
  cursor's own table.
- **Cost and scope.** Such a `COMMIT` returns after that copy, which holds no locks and ends when the older
  statement does. The keys stay on disk until then. A cancellation or a full disk during the copy leaves that
  one file, and the commit still succeeds.
- **Test.** `test_locking_cursor_retains_no_spill_file` in `tests/integration/test_spill_retention.py`.

An independent tester of this fix (a model) measured its cost for 300,000 moved keys. `COMMIT` returns 2.3 s after
its rows are visible beside an idle REPEATABLE READ transaction, and 6 to 9 s beside a locking cursor. A cancel
request in that time is lost. A background task for the copy was not tried.
