# A new primary refused the seed that its quorum needed

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** once WAL had been removed, a restored cluster never started. A forced or restarted primary
  whose quorum needed a seed hung alike.
- **Cause:** a node sent seeds only after it had caught up, which for a primary is its first commit. That
  commit needed the recipient.
- **Fix:** an elected primary sends seeds at once. No format changes.
- **Test:** `test_restored_primary_seeds_its_quorum` and `test_forced_primary_seeds_its_quorum` and
  `test_forced_election_seeds_an_empty_node` in `tests/integration/test_recovery_procedures.py`. They run
  after a WAL removal and a compaction, and also add and remove nodes.
