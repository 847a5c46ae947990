# Bug: volatile lateral subquery runs once

`CROSS JOIN LATERAL (SELECT o.id, nextval(...))` gave every row the same value if the outer query did not read
the subquery's `o.id`.

Found on the release build of 0.2.0 by an independent tester of queries (a model).

**Cause.** The rewriter replaced the unused column with NULL, so the planner saw no lateral reference.

**Fix.** Before any rewriting, a volatile item records the outer columns that it reads. Keeping the
column instead would evaluate unused expressions that can fail, and would miss unused aggregates and windows.

**Test.** `test_call_counts_match_postgresql` in `tests/integration/test_volatile_calls.py`.
