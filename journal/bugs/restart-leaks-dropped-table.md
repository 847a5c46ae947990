# A restart leaked a dropped table's space

- **Found by:** an independent tester of durability (a model).
- **Symptom:** `store/` kept its size after a `DROP TABLE` beside a long read and a restart.
- **Cause:** the ranges that awaited a compaction were only in memory.
- **Fix:** the batch that erases a range also stores the list, under a key that older releases ignore. Startup
  resumes it, and seeds and backups carry it.
- **Test:** `test_dropped_table_frees_its_space_after_a_restart` in
  `tests/integration/test_recovery_procedures.py`.
