# A cursor returned truncated rows

- **Found by.** An independent tester of request histories (a model).
- **Symptom.** `TRUNCATE` succeeded beside the session's own `FOR UPDATE` cursor, which then returned the removed
  rows. PostgreSQL gives 55006.
- **Cause.** A transaction's own locks do not block its DDL, and no statement looked at the open cursors.
- **Fix.** The session lists its cursors. `TRUNCATE`, `ALTER TABLE`, `DROP TABLE` and `CREATE INDEX` get 55006 if
  one of them uses the table and has not reached its end.
- **Cost and scope.** An application that relied on such DDL must close its cursor first, as with PostgreSQL.
- **Test.** `tests/integration/test_cursors_and_ddl.py`.
