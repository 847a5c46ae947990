# Bug: quota and resource limits

Under a disk quota, an abandoned slot blocks writes. At `vm.max_map_count`, stacks can lack guard pages. A
RocksDB manifest rollover fails a running backup.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. `test_exceeded_quota_invalidates_an_abandoned_slot` in `tests/known_issues` shows the quota,
with injected EDQUOT errors. The other cases have no test.
