# A former primary confirmed commits and messages that it did not log

- **Found by.** An independent tester with a checker of client histories (a model).
- **Symptom.** After a switchover in lean mode, COMMIT succeeded for a transaction with only a logical message,
  or with the insert and delete of one row, and a new slot never got it. So did a non-transactional message. A
  transaction that only held locks also committed, although others had taken them on the new primary.
- **Cause.** Only the append of a record checked the term.
- **Fix.** A success without a record needs the lease of the transaction's term, after the mode was read. This
  covers writes, row locks, advisory locks and table locks above ROW EXCLUSIVE. An empty record was rejected,
  because it would cost lean mode a quorum round trip.
- **Cost and scope.** Such a commit waits while the primary lacks its lease.
- **Test.** `tests/integration/test_commits_without_records.py`.
