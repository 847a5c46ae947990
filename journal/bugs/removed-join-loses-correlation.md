# Bug: removed join loses correlation

A subquery with `nextval` ran once for all outer rows if only an unused `LEFT JOIN` read the outer row.

Found by an independent tester of the query fixes (a model), as a regression after 0.2.0.

**Cause.** The rewriter removed the join, which made the subquery uncorrelated.

**Fix.** A volatile statement keeps a correlated join. The cost: that join's condition is evaluated and can fail.

**Test.** `test_call_counts_match_postgresql` in `tests/integration/test_volatile_calls.py`.
