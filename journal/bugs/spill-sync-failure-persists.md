# One failed sync under spill/ failed every later large transaction

- **Found by.** An independent tester of durability (a model).
- **Symptom.** Each retry got 58030 after the disk worked again.
- **Cause.** RocksDB keeps a background error, and each retry postponed the replacement of the shared index.
- **Fix.** Each new user probes the index with an empty write, and replaces one that refuses it. Earlier users
  keep theirs until they end. A first version replaced it only when its last user left, so one open transaction
  prolonged the error.
- **Cost and scope.** A transaction that had spilled into the failed index still gets 58030. Until it ends, both
  indexes have their memory.
- **Test.** `test_large_transaction_commits_after_a_failed_sync_of_the_spill_index` in
  `tests/integration/test_failed_writes.py`.
