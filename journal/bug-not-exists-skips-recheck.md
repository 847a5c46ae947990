# Bug: a recheck skips some NOT EXISTS conditions

Found by an independent tester of the row lock fixes (a model). A waiting UPDATE overwrote a row that by then
failed a `NOT EXISTS` whose subquery has no table, or a LIMIT that is no constant. PostgreSQL and 0.2.0 skip
that row.

Suspected cause: the fix that follows PostgreSQL in not rechecking anti-joins lets `is_join_subquery`
(`src/sql/planner/semi_joins.cc`) count these shapes too. It should require a table and a constant LIMIT. That
was not tried.

The bug is open. Its expected-failure test is `test_recheck_includes_a_subquery_without_a_table` in
`tests/known_issues/test_open_lock_bugs.py`.
