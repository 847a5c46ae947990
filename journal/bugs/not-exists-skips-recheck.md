# Bug: a recheck skips some NOT EXISTS conditions

Found by an independent tester of the row lock fixes (a model). A waiting UPDATE overwrote a row that by then
failed a `NOT EXISTS` whose subquery has no table, or a LIMIT that is no constant. PostgreSQL and 0.2.0 skip
that row.

**Cause.** PostgreSQL's anti-join passes a recheck only because its inner scan has no saved row. The fix that
followed this treated every plain correlated `NOT EXISTS` so, although PostgreSQL evaluates a subquery without
a scan or with a `UNION ALL` again, and makes no join of one with a variable `LIMIT`.

**Fix.** `is_join_subquery` requires a constant `LIMIT` and a `FROM` list that needs a saved row. The same tester
found two older differences, which are fixed too. A semi-join no longer runs again as a whole, which had
rechecked a `NOT EXISTS` nested in it. A correlated `IN` with a sort, `DISTINCT` or `LIMIT` keeps its matched row.

**Test.** `test_recheck_of_a_subquery_matches_postgres` and `test_in_is_rechecked_as_in_postgres_18` in
`tests/integration/test_isolation.py`.

[One rule for lock rechecks](../lock-recheck.md) has since replaced this fix and its tests.
