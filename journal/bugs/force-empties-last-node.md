# `force-primary` emptied the last node with data

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** with an unnoticed corrupt WAL record, the node moved its data to `corrupt/`, and the command
  reported success.
- **Cause:** with three members a start quarantined corrupt files, also a forced one, which has no peer to
  recover from.
- **Fix:** the command checks the WAL while the node still runs, and advises a `CHECKPOINT`, after which the
  record is not needed. A forced or restored node that finds corruption does not start, and keeps its files.
- **Test:** `test_force_keeps_the_data_of_a_survivor_with_corrupt_wal` in
  `tests/integration/test_recovery_procedures.py`.
