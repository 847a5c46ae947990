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
- **Elections:** it must be able to win with the newest log. It then transfers leadership to a standby with
  space (`MemberFaultTest.WinnerWithAFullDiskTransfersLeadership`). It does not undo a transfer to itself,
  because the former primary may be unable to serve at all.

Open: such a winner keeps its role if its successor runs 0.2.0.
`test_winner_with_a_full_disk_transfers_leadership` in `tests/known_issues/test_open_mixed_cluster_bugs.py`
shows it.
