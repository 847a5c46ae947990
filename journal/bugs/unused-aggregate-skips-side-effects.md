# Bug: a subquery with unused aggregates has no side effects

`SELECT 1 FROM (SELECT count(*) FROM (SELECT * FROM orders FOR UPDATE) l) q` locked nothing, and a volatile call in
that position was never made.

Found by an independent tester of the core (a model).

**Cause.** The rewriter removed the last aggregate, and a query without aggregates or keys does not read its input.

**Fix.** A query with side effects keeps one aggregate, which accepts no rows. A tester of the fix (a model) showed
that PostgreSQL skips the scan of a single table without row locks, so that is still skipped.

**Test.** `test_call_counts_match_postgresql` in `tests/integration/test_volatile_calls.py`.
