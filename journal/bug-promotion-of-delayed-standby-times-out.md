# Bug: the promotion of a delayed standby times out

Found by an independent tester of the replication fixes (a model).

Under steady writes, a switchover fails if its standby stores the WAL more than about 100 ms late. Writes continue.

Cause: since 760609c, `Replicator::promote` waits until the node has every commit of the newest heartbeat, which
never happens then.

The bug is open, and no fix has been tried. `test_standby_with_slow_writes_is_promoted_under_load` in
`tests/known_issues/test_open_regressions.py` shows it.
