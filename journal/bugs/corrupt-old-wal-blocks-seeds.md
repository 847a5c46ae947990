# Corrupt WAL before the redo LSN kept a primary from seeding its quorum

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** a restored offline backup, or a forced primary, stayed `recovering` with no problem reported.
- **Cause:** a seed started at the oldest retained segment, which recovery does not read. Only a writable
  primary reported `corrupt_data`.
- **Fix:** a primary's seeds [start after the corrupt record](seed-omits-wal-of-slots.md), and it reports
  the problem from its election on.
- **Test:** `test_force_keeps_the_data_of_a_survivor_with_corrupt_wal` in
  `tests/integration/test_recovery_procedures.py`.
