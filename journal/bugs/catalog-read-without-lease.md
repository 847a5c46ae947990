# A primary without its lease answered from its old catalog

- **Found by.** An independent tester of sessions (a model).
- **Symptom.** 42P01 for a table that the new primary had confirmed.
- **Cause.** Only execution waited for the lease, and the binder ran before it.
- **Fix.** Preparing or restoring a plan waits for the lease, which covers Parse, COPY and DECLARE. So do `SET
  ROLE`, and `PREPARE` and `EXECUTE` with arguments.
- **Cost and scope.** Describe of a prepared statement needs no lease: it reads no catalog, and returns the
  columns of the preparation, which the execution verifies.
- **Test.** `test_primary_without_a_lease_reports_no_missing_table` in
  `tests/integration/test_statement_snapshots.py`.
