# Quotas, guard pages and a missing manifest

- **Found by:** a review (a model) of the project's manual, journal and earlier work.
- **Quota:** an abandoned slot blocked writes, because the reserve was measured with `statvfs`, which omits user
  and group quotas. `get_disk_space` now also asks `quotactl_fd`. `DiskSpaceTest.TightestQuotaLimitsTheSpace`
  shows it with a simulated call; the test machine's kernel has no quota format.
- **A quota that neither call reports,** as on NFS or before Linux 5.14: the [disk ledger](../disk-ledger.md) takes a
  write of WAL that got EDQUOT for a full disk (`test_exceeded_quota_invalidates_an_abandoned_slot`). That frees the slots' WAL
  before the last checkpoint, but a new checkpoint may not fit.
- **Guard page:** Boost only asserts that `mprotect` succeeded, and it fails at `vm.max_map_count`. The
  allocator now maps its own stacks, and fails as if `mmap` had.
  `StackAllocatorDeathTest.StackAtTheMappingLimitHasAGuardPage` shows it.
- **Manifest:** by its [upstream fix](https://github.com/facebook/rocksdb/pull/12882), RocksDB names a missing
  manifest not during each rollover, but after one that has failed early, until its next write of the manifest.
  An export that misses a file now forces such a write and [tries
  again](missing-options-file-causes-reseed.md). That state was not reproduced, so only the retry has a
  test.
