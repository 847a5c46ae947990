# FOR UPDATE kept stale lateral values

- **Found by.** An independent tester of transactions (a model).
- **Symptom.** After a lock wait, the query returned the new row with values that a lateral subquery had
  computed from the old one, although it now failed the condition.
- **Cause.** The recheck evaluated only join conditions. PostgreSQL merges a simple lateral subquery into its
  parent, and so rechecks it too.
- **Fix.** The recheck evaluates the conditions and outputs of such a subquery, or of a one-row VALUES list, on
  the same rows of its FROM list. The plan carries those rows through joins and sorts, with a variable that
  tells whether an outer join produced any. A one-row subquery that is not lateral is computed again too, so
  that its `LEFT JOIN` can start to match. A lateral `UNION ALL` is scanned again, until a row qualifies.
- **Cost and scope.** As in PostgreSQL, a function or a subquery with an aggregate, a sort or a limit keeps its
  old row, and the first qualifying row of a `UNION ALL` replaces each of several. Unlike there, a `UNION ALL`
  keeps its old row if it is not lateral, is volatile, locks rows or reads a correlated `WITH` query.
- **Test.** `test_recheck_of_a_lateral_subquery_matches_postgres` in `tests/integration/test_isolation.py`.
