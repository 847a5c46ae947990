# A copy from a cluster's one-node time elected itself

- **Found by:** an independent tester of durability (a model).
- **Symptom:** after a reboot it served old data and acknowledged commits. Its rebooted peers then elected
  nobody.
- **Cause:** the log's membership made the node alone unanimous. Once in conflict it ignored all messages, and
  peers without a witness wait for every voter.
- **Fix:** without a witness, a node first hears from each configured member whose id is above every known
  membership, and reports `election_wait` meanwhile. A node with an unrelated log answers probes like an empty
  disk.
- **Test:** `test_copy_from_before_the_cluster_grew_waits_for_the_newer_members` in
  `tests/integration/test_member_faults.py`.
- **Limits:** the copy ends in `history_conflict` and needs an empty directory, because it cannot show that it
  never led alone. If its configuration file is as old as the copy, nothing on the machine knows of the other
  members.
