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
  never led alone.
- **An equally old configuration file:** nothing on the machine then knows of the other members, but they
  connect to it every 50 ms. So an only voter without a witness waits for 1.2 s before it stands, which each
  one-node cluster pays after a reboot. `test_copy_with_its_old_configuration_meets_running_members_before_it_leads`
  shows it.
- **What no fix can cover:** if the other members are also down or cut off, the node's files, memory and
  messages are exactly those of a one-node cluster after a reboot, which must start by itself. Any program
  acts the same in both cases. `test_copy_from_before_the_cluster_grew_does_not_lead` in `tests/known_issues`
  shows that.
