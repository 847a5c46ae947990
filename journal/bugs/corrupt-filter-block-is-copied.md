# Seeds and backups copied a corrupt filter partition

- **Found by:** an independent tester of durability (a model).
- **Symptom:** the backup could not start, and a reseed looped.
- **Cause:** `VerifySstFileChecksum` with default options does not read filter partitions.
- **Fix:** open the file with the store's table options and a new block cache, which reads them, and then
  verify it. A seed reads each filter once more.
- **Test:** `test_backup_refuses_corrupt_filter_partition` in `tests/integration/test_recovery_procedures.py`.
- **Failed attempt:** the first test loaded its rows in one transaction and failed 2 of 10 runs, because a
  compaction [replaced the damaged file](deleted-table-file-not-repaired.md).
