# A deleted RocksDB options file made a node reseed

- **Found by:** an independent tester of the recovery fixes (a model).
- **Symptom:** with `OPTIONS-*` deleted on both nodes of a cluster, both stayed `recovering`. Release 0.2.0 kept
  serving.
- **Cause:** the check for missing files covered all that RocksDB lists as live, but only an export reads that
  one.
- **Fix:** the check skips it. An export that misses a file has RocksDB write a new options file, and tries once
  more.
- **Test:** `test_deleted_options_file_is_no_corruption` in `tests/integration/test_damaged_seed_sources.py`.
