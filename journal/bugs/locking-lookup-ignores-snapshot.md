# A locking key lookup found rows that were newer than its snapshot

- **Found by.** An independent tester of transactions (a model).
- **Symptom.** One statement saw one of a transaction's two inserts, a cursor returned a row inserted after
  DECLARE, and a waiting DELETE removed a new row that had taken the key.
- **Cause.** The lookup took the newest version of the key, without the snapshot or the log of key updates.
- **Fix.** Queries now read the snapshot first. An UPDATE or DELETE that reads nothing else keeps the lookup,
  because it can count as starting after the insert, but consults the log.
- **Cost and scope.** `SELECT ... FOR UPDATE` by key reads the row twice; not measured.
- **Test.** `test_locking_lookup_sees_no_insert_after_the_snapshot` and the two tests before it in
  `tests/integration/test_isolation.py`.
