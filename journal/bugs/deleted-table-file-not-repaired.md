# A running standby did not repair a deleted table file

- **Found by:** CI, in a test of the withdrawn background scan (2f34b4c).
- **Symptom:** `test_node_repairs_what_the_scan_finds[missing table]` failed once.
- **Cause:** RocksDB reads a deleted file through its open descriptor, so nothing noticed until a backup or
  restart. The test had a race of its own. RocksDB rewrites a bottommost file once no snapshot is older than
  it, so a store's first table file is replaced after the next replayed record; with this test's load, that
  happened in 3 of 3 runs. The compaction reads the deleted file and leaves nothing to repair. It explains the
  one failure of `test_corrupt_source_yields_no_backup` in the same way. The failed runs' logs were not
  available, so this is their likely cause, not a proven one.
- **Fix:** the disk monitor checks each second, or less often for thousands of files, that every file in use
  exists, and requests a reseed otherwise. It reads no contents.
- **Test:** `test_standby_repairs_missing_file` in `tests/integration/test_recovery_procedures.py`.
  Tests that damage a table file of a running node first wait for that rewrite (`write_stable_table_file`).
