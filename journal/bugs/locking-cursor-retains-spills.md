# An idle locking cursor retained spill files

- **Found by.** An independent tester of the row lock fixes (a model).
- **Symptom.** One idle `FOR UPDATE` cursor kept the spill file of each large DELETE, until writers got 53400.
  0.2.0 kept only those of large updates of a primary key.
- **Cause.** The key update log retained a commit's whole spill for every older statement that locks rows.
- **Fix.** If a statement still retains the spill once its commit is visible, a background thread copies the keys
  to the log's shared index and frees the file. Retention by table was rejected, because it leaves the bug for the
  cursor's own table.
- **Failed attempt.** At first the committer made the copy. An independent tester (a model) found that a `COMMIT`
  of 300,000 moved keys then returned 2.3 s late beside an idle REPEATABLE READ transaction, and 6 to 9 s late
  beside a locking cursor. The copy also consumed a cancel request.
- **Cost and scope.** The keys stay on disk until the older statement ends. Writers could outrun the one thread
  and exhaust the files again, so a `COMMIT` waits while eight earlier copies have yet to start. A cancel request
  stays pending in that wait. A full disk during a copy leaves that one file.
- **Test.** `tests/integration/test_spill_retention.py`.
