# A statement saw a transaction's rows without its catalog changes

- **Found by.** An independent tester of durability (a model).
- **Symptom.** A role read a value that was written together with the REVOKE of its privilege.
- **Cause.** `prepare_read` advanced the rows after the plan and its privileges had been checked.
- **Fix.** A statement with source tables, system relations included, advances its snapshot before the plan is
  validated, and begins again if the catalog has changed. A write that has only its target still need not wait,
  and checks its privileges again if a read passed a catalog change.
- **Cost and scope.** Functions such as `to_regclass` use the catalog of the statement's start.
- **Test.** `test_rows_do_not_precede_the_revoke_of_their_transaction` and
  `test_write_sees_its_target_and_the_system_relations_at_one_time` in
  `tests/integration/test_statement_snapshots.py`.
