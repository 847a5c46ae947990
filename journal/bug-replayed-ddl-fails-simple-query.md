# Replayed DDL failed a simple query on a standby

- **Found by.** An independent tester of transactions (a model).
- **Symptom.** 0A000, "cached plan must not change result type", with nothing prepared.
- **Cause.** Planning and execution each take a snapshot, and no lock holds back replay between them.
- **Fix.** A simple query, whose description is sent after it starts, may change its columns.
- **Cost and scope.** COPY TO and DECLARE still have the check.
- **Test.** `test_replayed_ddl_fails_no_simple_query` in `tests/integration/test_statement_snapshots.py`.
