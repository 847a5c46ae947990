# `wal verify` passed a directory without segments

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** it printed OK.
- **Cause:** `scan_log` checked only the segments that it found.
- **Fix:** it throws XX001 if there are none, as recovery does.
- **Test:** `test_wal_without_segments_fails_verification` in `tests/integration/test_recovery_procedures.py`.
