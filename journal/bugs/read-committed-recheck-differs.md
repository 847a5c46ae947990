# A waiting READ COMMITTED writer changed other rows than in PostgreSQL

- **Found by.** A review (a model) of the manual, the journal and earlier work.
- **Symptom.** A waiting UPDATE or DELETE changed a row that had been inserted with the key of a deleted one. It
  also skipped a row whose new version failed a `NOT EXISTS`.
- **Cause.** Rows are identified by their key, and the log of key updates had no deletions. `NOT EXISTS` was
  evaluated again, while PostgreSQL's anti-join passes every recheck.
- **Fix.** Commits log their deletions too, and the search for a row ends there. Logging only the keys that one
  transaction reuses would miss an insert by another. A `NOT EXISTS` that PostgreSQL runs as a join passes the
  recheck.
- **Cost and scope.** Each deleted row takes a log entry, and each UPDATE or DELETE registers with the log; not
  measured. With deletions, an old snapshot would have retained the spill file of every large DELETE. So the log
  now lives only for running READ COMMITTED statements that lock rows. A foreign key check, and FOR KEY SHARE
  under REPEATABLE READ, still accept a parent that was inserted again, and lock that one.
- **Test.** `test_new_row_with_the_key_of_an_old_one_is_another_row` and
  `test_recheck_of_a_subquery_matches_postgres_or_fails` in `tests/integration/test_isolation.py`.
