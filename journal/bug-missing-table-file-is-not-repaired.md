# A missing table file caused no repair

- **Found by:** an independent tester of durability (a model).
- **Symptom:** every backup of a running standby failed, and the node never reseeded.
- **Cause:** `check_status` recorded only RocksDB's `Corruption`, and a missing file is `PathNotFound`.
- **Fix:** record both, except when opening the temporary store. The repair starts when an operation misses
  the file, not at its deletion.
- **Test:** `test_standby_repairs_missing_table_file` in `tests/integration/test_recovery_procedures.py`.
