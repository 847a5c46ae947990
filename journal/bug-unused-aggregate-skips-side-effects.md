# Bug: a subquery with unused aggregates has no side effects

`SELECT 1 FROM (SELECT count(*) FROM (SELECT * FROM orders FOR UPDATE) l) q` locked nothing, and a volatile call in
that position was never made.

Found by an independent tester of the core (a model).

**Cause.** The rewriter removed the last aggregate, and a query without aggregates or keys does not read its input.

**Fix.** A query with side effects keeps one aggregate, which accepts no rows.

**Test.** `test_call_counts_match_postgresql` in `tests/integration/test_volatile_calls.py`.
