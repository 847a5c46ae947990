# The primary lacked a table that a standby had shown

- **Found by.** An independent tester of durability (a model).
- **Symptom.** 42P01 on the primary after a successful read on a standby. `pg_current_wal_lsn()` could be as
  stale.
- **Cause.** Only the first read of rows waited for the apply of committed WAL. Names were resolved before that.
- **Fix.** `begin_statement` waits too while a catalog change of the term is unpublished. So do logins,
  resumptions, replication commands, `SET ROLE`, `CHECKPOINT`, `ALTER SYSTEM`, and `PREPARE` and `EXECUTE` with
  arguments, and `SHOW` of a setting that depends on `SUPERUSER`.
  `pg_current_wal_lsn()` waits for the apply of the committed WAL.
- **Cost and scope.** Statements and logins beside DDL wait for its apply; the cost was not measured.
- **Test.** `test_primary_has_what_a_standby_has_shown` and the three tests after it in
  `tests/integration/test_statement_snapshots.py`.
