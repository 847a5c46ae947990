# A rolled-back write failed its transaction's commit

- **Found by.** An independent tester of request histories (a model).
- **Symptom.** A deferred `NOT VALID` foreign key had an old orphan. After an insert of another one with the same
  key and a rollback to a savepoint, `COMMIT` got 23503.
- **Cause.** The rollback kept the recorded violation, and the commit's check found the old orphan.
- **Fix.** A savepoint restores the number of recorded violations.
- **Cost and scope.** None. Their memory stays reserved until the transaction ends, as before.
- **Test.** `test_rollback_to_a_savepoint_discards_its_deferred_checks` in `tests/integration/test_foreign_keys.py`.
