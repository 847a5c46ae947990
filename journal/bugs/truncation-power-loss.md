# A power loss during a WAL truncation looked like corruption

- **Found by:** an independent tester of power losses (a model).
- **Symptom:** on XFS, a former primary reported corrupt WAL and left `unrecovered/`.
- **Cause:** the zeroed end of the last block reached the disk before the new size, and the old trailer
  covered it.
- **Fix:** the trailer is zeroed and synced before the truncation, which costs one more sync.
- **Test:** `RecoveryTest.InterruptedTruncationIsNoCorruption` in `tests/unit/wal/recovery_test.cc`.
