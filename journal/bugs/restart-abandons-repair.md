# A restart abandoned the repair of corrupt data

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** a standby was killed during the reseed after a checksum failure. It started as a healthy standby with
  the corrupt file, and the next scan got XX001 again. The download stayed on its disk.
- **Cause:** the failure was recorded only in memory, and only a later reseed looked at `seed.partial`.
- **Fix:** such a reseed first writes `seed.repair`. A node that starts with that file and a download tries each
  source again. If all fail, it streams as before, so a restart still helps when every copy is corrupt. A node
  whose stream works removes any download.
- **Tests:** `test_repair_continues_after_a_crash` and `test_standby_that_streams_removes_an_abandoned_download` in
  `tests/integration/test_member_faults.py`.
- **Limits:** after a restart before the download has begun, the next read of the block starts the repair again.
