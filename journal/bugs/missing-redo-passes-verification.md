# `wal verify` passed a WAL without its redo segment

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** it printed OK for a node that could not start.
- **Cause:** it never compared the first segment with the checkpoint.
- **Fix:** it fails if the WAL starts after the redo LSN.
- **Test:** `test_wal_without_its_redo_segment_fails_verification` in
  `tests/integration/test_recovery_procedures.py`.
