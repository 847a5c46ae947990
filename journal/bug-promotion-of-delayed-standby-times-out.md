# Bug: the promotion of a delayed standby times out

**Found by** an independent tester of the replication fixes (a model).

**Symptom.** Under steady writes, a switchover failed if its standby received the WAL more than about 100 ms late.
Writes continued.

**Cause.** Since 760609c, `Replicator::promote` waited until the node had every commit of the newest heartbeat, which
hardly ever happens then.

**Fix.** The heartbeat's commit LSN is a fixed target. The node asks for leadership for as long as it applies each
target within 1 s.

**Test.** `test_standby_with_a_delayed_stream_is_promoted_under_load` in `tests/integration/test_delayed_standby.py`
delays the stream by 150 ms. It failed in 2 of 3 runs before the fix, and in 0 of 3 on release 0.2.0.

**Open.** The primary resigns only if its successor stores the log end within 300 ms, which bounds the pause of
writes. A standby whose every WAL write takes 250 ms needs up to 500 ms. That is what
`test_standby_with_slow_writes_is_promoted_under_load` in `tests/known_issues/test_open_regressions.py` shows. It
failed in 3 of 6 runs on release 0.2.0, and in 4 of 6 both before and after the fix. With 130 ms, all three binaries
passed 6 of 6. A longer limit has not been tried, because it would lengthen the pause.
