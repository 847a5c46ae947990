# A corrupt primary's seed omitted the intact WAL of slots

- **Found by:** an independent tester of the recovery fixes (a model).
- **Symptom:** with two nodes and a corrupt record before a slot's position, the slot was invalidated after the
  standby's disk was replaced.
- **Cause:** after any corruption, even of the row store, a primary's seed started at the redo LSN. The primary
  then reseeded from its recipient, which removed the last copy of the slot's WAL.
- **Fix:** a primary remembers the last record at which a seed has failed. Its next seed starts at the lowest
  `restart_lsn` or redo LSN after that record. Verifying the WAL beforehand was rejected, because the recipient
  waits only 60 s for the manifest.
- **Test:** `test_seed_omits_only_the_wal_that_is_corrupt` in `tests/integration/test_damaged_seed_sources.py`.
- **Cost:** each corrupt place fails one attempt. A slot that needs the corrupt record is lost.
