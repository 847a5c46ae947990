# `cluster restart` promoted a standby with a full disk

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** every write failed, while `/primary` and `cluster status --check` passed.
- **Cause:** nothing outside the WAL knew that a node refuses writes.
- **Fix:** such a node reports `disk_full`, fails `/primary`, refuses a promotion with 53100, and is skipped
  by `restart` and `remove-node`. It stands for election last, and from version 3 its acknowledgments tell a
  degraded primary to prefer another successor.
- **Test:** `test_standby_with_a_full_disk_is_not_promoted` in
  `tests/integration/test_exhausted_resources.py`. `MemberFaultTest.MemberWithAFullDiskSucceedsLast` covers
  elections.
- **Limits:** it can still win an election with the newest log, and then needs a switchover.
