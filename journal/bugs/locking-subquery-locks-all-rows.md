# Bug: a locking subquery locks all rows

`SELECT id FROM (SELECT * FROM jobs FOR UPDATE SKIP LOCKED) j WHERE queue = 'a'` locked the whole table, so a
worker of another queue got no rows.

Found by an independent tester of clients and connectors (a model). 0.2.0 has the bug too.

**Cause.** The rewriter copied no condition into a subquery that locks rows.

**Fix.** It does so unless the subquery has `LIMIT` or `OFFSET`. The original condition stays outside, and checks
the newest version after a lock wait.

**Test.** `test_outer_condition_limits_the_locks_of_a_subquery` in `tests/integration/test_isolation.py`.
