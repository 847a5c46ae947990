# Bug: recursive term skipped

A recursive query with an empty non-recursive term was empty, even if its recursive term returns rows for an
empty working table. 0.2.0 has the bug too.

Found by an independent tester of the query fixes (a model).

**Cause.** The loop ended at the first empty working table.

**Fix.** The recursive term runs at least once, unless it needs a row of the working table. Running it always made
its join keys fail on rows that PostgreSQL never reads, as a tester of the core (a model) found.

**Test.** `tests/integration/sql_cases/condition_order.sql`, and
`test_recursive_join_does_not_run_without_working_rows` in `tests/integration/test_query_execution.py`.
