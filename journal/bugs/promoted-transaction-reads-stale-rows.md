# A transaction from before a promotion read stale rows on the primary

- **Found by.** An independent tester with a checker of client histories (a model).
- **Symptom.** 102 of 2,884 reads lacked a row that another standby had returned.
- **Cause.** Only a transaction that began on a primary waited for committed but unapplied WAL.
- **Fix.** Once the node is the primary, the statements of an older transaction wait too.
- **Test.** `test_transaction_from_before_the_promotion_sees_what_a_standby_has_shown` in
  `tests/integration/test_statement_snapshots.py`.
