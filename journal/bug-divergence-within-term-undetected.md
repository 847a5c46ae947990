# Logs that diverged within a term could pass for equal

- **Found by:** a review (a model) of the project's manual, journal and earlier work.
- **Symptom:** after all nodes had returned to a snapshot, a node with its original disk became a standby with
  other rows.
- **Cause:** two primaries had used one term, and a stream compared only the last record, if the sender
  retained it.
- **Fix:** from cluster version 3, `term_start` and `cluster_version` records have a random nonce, which the
  term history keeps. A stream request states the last one, and a difference is a `history_conflict`.
- **Test:** `test_logs_that_differ_only_before_their_last_record_are_a_conflict` in
  `tests/integration/test_member_faults.py`.
- **Rejected:** random terms after a reboot need no format change, but let the stray disk depose the primary,
  or lose its last second of commits to a truncation.
- **Cost:** a format and protocol change. A primary that continues its term from a memory snapshot keeps its
  nonce.

Open: below cluster version 3, such logs still pass for equal. At version 3, the author of the test for that (a
model) found that the node is a standby, and serves its own rows, until its first stream has compared the logs.
It then reports the conflict. No fix was tried. `test_standby_with_a_diverged_log_serves_no_rows` in
`tests/known_issues/test_open_mixed_cluster_bugs.py` shows both.
