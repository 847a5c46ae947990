# A full Btrfs disk aborted the node at the next term

- **Found by:** an independent tester of durability (a model).
- **Symptom:** `cannot persist replication state`, and SIGABRT.
- **Cause:** with copy-on-write, overwriting the vote or the WAL's reserved blocks needs free space.
- **Fix:** new vote files and WAL segments have `FS_NOCOW_FL`. If a vote or truncation still finds no space,
  as after a snapshot, replication retries until there is some.
- **Test:** `test_vote_waits_for_space` in `tests/integration/test_exhausted_resources.py`.
- **Cost:** Btrfs keeps no checksums of those files, which have their own. A waiting node is silent to its
  peers. On SIGTERM it exits with status 1, as if it had crashed before the write
  (`test_node_that_waits_to_save_a_vote_terminates`).
