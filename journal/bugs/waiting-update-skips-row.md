# A waiting UPDATE skipped a row that still matched

- **Found by.** An independent tester of transactions (a model).
- **Symptom.** `UPDATE 0` under `state IN (VALUES (1), (2))`, after a wait for a change from 1 to 2. Likewise
  with EXISTS over `unnest` of a column, or over UNION ALL.
- **Cause.** These tests counted as semi-joins, whose recheck demands the same row of the subquery. PostgreSQL
  does not run them as joins.
- **Fix.** A one-column VALUES list, and an EXISTS whose FROM list reads the outer row, are evaluated again.
- **Test.** `test_recheck_of_a_subquery_matches_postgres_or_fails` in `tests/integration/test_isolation.py`.
