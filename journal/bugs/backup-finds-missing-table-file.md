# A backup that missed a table file caused no repair

- **Found by:** an independent tester of durability (a model).
- **Symptom:** every backup of a running standby failed, and the node never reseeded.
- **Cause:** only RocksDB's `Corruption` started a repair, and a failed hard link is `PathNotFound`.
- **Fix:** an export first checks that the files in use exist, [as the disk monitor
  does](deleted-table-file-not-repaired.md). Errors of the temporary store of large transactions no longer
  start a reseed, which could not repair it.
- **Test:** `test_standby_repairs_missing_file` in `tests/integration/test_recovery_procedures.py`.
- **Failed attempt:** treating every `PathNotFound` as corruption also covered the export's own directory and
  the temporary store, and would have reseeded an intact node.
