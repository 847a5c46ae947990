# A lasting read error on an upstream left its standby behind

- **Found by:** a review (a model) of the project's manual, journal and earlier work.
- **Symptom:** the standby retried that upstream without end, and reported nothing.
- **Cause:** a failed stream had no other source, since an error must not cause a reseed.
- **Fix:** after 1.2 s of failures the standby tries the other members. After 4.8 s it reports
  `replication_stalled` and fails `/replica`.
- **Test:** `test_standby_avoids_or_reports_a_source_that_cannot_read_its_wal` in
  `tests/integration/test_member_faults.py`.
