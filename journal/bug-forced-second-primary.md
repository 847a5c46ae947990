# `force-primary` behind a complete partition makes a second primary

- **Found by:** a review (a model) of the project's manual, journal and earlier work.
- **Symptom:** both sides accept writes until `cluster status` reports `several_primaries`, or the nodes meet
  and one side reports `history_conflict`.
- **Cause:** the command exists to continue without a quorum. To the command and to every node that it
  reaches, members behind a complete partition are the same as destroyed ones, so a rule that refuses in one
  case refuses in the other.
- **Fix:** none is possible without fencing, which is step 1 of the runbook's procedure. The command already
  refuses on any evidence of a running member, and needs `--accept-data-loss`.
- **Rejected:** a primary that needs a majority for its lease would stop one side of a two-to-two split, but
  would also stop a cluster with two of four nodes down, which is promised to continue. It would not help if
  the forced side is the smaller one and gets empty nodes.

`test_forced_primary_behind_a_partition_does_not_commit` in `tests/known_issues` shows it.
