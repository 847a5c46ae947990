# A statement saw a transaction's rows without its catalog changes

- **Found by.** An independent tester of durability (a model).
- **Symptom.** A role read a value that was written together with the REVOKE of its privilege.
- **Cause.** `prepare_read` advanced the rows after the plan and its privileges had been checked.
- **Fix.** A statement with source tables advances its snapshot before the plan is validated, and begins again
  if the catalog has changed. A write that has only its target still need not wait, and checks its privileges
  again if a read passed a catalog change.
- **Cost and scope.** In that window, such a write can still combine newer rows of its target with older
  system relations.
- **Test.** `test_rows_do_not_precede_the_revoke_of_their_transaction` in
  `tests/integration/test_statement_snapshots.py`. No test forces a second DDL commit between
  `begin_statement` and the first read.
