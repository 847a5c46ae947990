# Bug: volatile subqueries merged

Two equal calls `unnest(ARRAY(SELECT nextval('q') FROM t))` returned equal columns.

Found by an independent tester of the query fixes (a model), as a regression after 0.2.0.

**Cause.** Equal set-returning calls share their rows, and the test for volatility did not enter subqueries.

**Fix.** A call with a volatile subquery is never merged.

**Test.** `test_call_counts_match_postgresql` in `tests/integration/test_volatile_calls.py`.
