# Replayed DDL failed a simple query on a standby

- **Found by.** An independent tester of transactions (a model).
- **Symptom.** 0A000, "cached plan must not change result type", with nothing prepared.
- **Cause.** Planning and execution each take a snapshot, and no lock holds back replay between them.
- **Fix.** A simple query, `COPY TO` and `DECLARE`, whose columns the client learns only after they start, may
  change them.
- **Cost and scope.** A statement that is executed in the request that parsed it keeps the snapshot of its plan
  instead. One from an earlier request keeps the check, as in PostgreSQL.
- **Test.** `test_replayed_ddl_fails_no_simple_query` in `tests/integration/test_statement_snapshots.py`.
