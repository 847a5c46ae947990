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

The author of a test for that (a model) found that the node was a standby, and served its own rows, until its first
stream had compared the logs. A heartbeat already has the primary's term history with the nonces, so the node now
compares those before it follows a primary. Test: `tests/integration/test_divergence.py`.
