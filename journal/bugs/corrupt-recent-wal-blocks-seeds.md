# Corrupt WAL after the redo LSN kept a primary from seeding its quorum

- **Found by:** an independent tester of the recovery fixes (a model).
- **Symptom:** every seed failed, and nothing committed until the next checkpoint.
- **Cause:** a seed needs the WAL from the redo LSN, and nothing advanced that.
- **Fix:** a seed that would contain a known corrupt record requests a checkpoint, and the recipient's retry
  succeeds.
- **Test:** `test_seed_omits_only_the_wal_that_is_corrupt` in `tests/integration/test_damaged_seed_sources.py`.
- **Limits:** a checkpoint cannot pass a record that the primary has not applied.
