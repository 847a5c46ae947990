# The primary lacked a table that a standby had shown

- **Found by.** An independent tester of durability (a model).
- **Symptom.** 42P01 on the primary after a successful read on a standby. `pg_current_wal_lsn()` could be as
  stale.
- **Cause.** Only the first read of rows waited for the apply of committed WAL. Names were resolved before
  that.
- **Fix.** `begin_statement` waits too while a catalog change of the term is unpublished. `SET ROLE`, and
  `PREPARE` and `EXECUTE` with arguments, now call it. `pg_current_wal_lsn()` returns the commit watermark.
- **Cost and scope.** Statements beside DDL wait for its apply; the cost was not measured. Logins, replication
  commands, `CHECKPOINT` and `ALTER SYSTEM` still check roles in the applied catalog.
- **Test.** `test_primary_has_what_a_standby_has_shown` in `tests/integration/test_statement_snapshots.py`.
