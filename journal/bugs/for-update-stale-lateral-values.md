# FOR UPDATE kept stale lateral values

- **Found by.** An independent tester of transactions (a model).
- **Symptom.** After a lock wait, the query returned the new row with values that a lateral subquery had
  computed from the old one, although it now failed the condition.
- **Cause.** The recheck evaluated only join conditions. PostgreSQL merges a simple lateral subquery into its
  parent, and so rechecks it too.
- **Fix.** The recheck evaluates the conditions and outputs of such a subquery, or of a one-row VALUES list, on
  the same rows of its FROM list. The plan carries those rows through joins and sorts, with a variable that
  tells whether an outer join produced any. A one-row subquery that is not lateral is computed again too, so
  that its `LEFT JOIN` can start to match. A `UNION ALL`, also in a view, is scanned again until a row qualifies.
- **Cost and scope.** As in PostgreSQL, a function or a subquery with an aggregate, a sort or a limit keeps its
  old row, and the first qualifying row of a lateral `UNION ALL` replaces each of several. One that is not lateral
  tries its old row first, where PostgreSQL returns the first row repeatedly. Unlike there, a `UNION ALL` keeps its
  old row if it locks rows, has a volatile item in a `FROM` or reads a correlated `WITH` query: a second scan
  beside the suspended first one would repeat their side effects or discard their stored rows.
  PostgreSQL 18 finds the other row of a union only in plans that do not look the locked row up in an index.
- **Test.** `test_recheck_of_a_lateral_subquery_matches_postgres` and
  `test_recheck_finds_another_row_of_a_union` in `tests/integration/test_isolation.py`.
- **Regression.** A tester of the fix (a model) found that each failing recheck read the whole union, so an
  `UPDATE` of 10,000 changed rows took over 10 s. A recheck now looks rows up by the equalities with its tables
  (`test_rechecks_do_not_each_scan_a_union`). It still scans a union that is volatile, too large to hash, or joined
  only by a key that can fail.
- **Unions that PostgreSQL does not flatten.** The fix also scanned a union again whose operands differ in type, or
  that contains another set operation, so a changed row could match where PostgreSQL keeps the old row. `IN` and
  `EXISTS` had the same mistake. The binder now records the conversion, and `is_flattened_union` decides for all
  three (`test_recheck_keeps_the_row_of_a_union_that_postgres_does_not_flatten`). In one run, 118 rechecks of
  unions all gave the rows of PostgreSQL 18. A volatile union is still scanned whatever its types: in an attempt
  without that exception, a lateral subquery over it kept a row that failed its condition.

[One rule for lock rechecks](../lock-recheck.md) has since replaced this fix and its tests.
