# A foreign key check missed a parent that a standby had shown

- **Found by.** An independent tester of transactions (a model).
- **Symptom.** 23503 for the child of a row from a spilled transaction.
- **Cause.** The lookup by primary key never waited for committed but unapplied WAL.
- **Fix.** After a miss it waits and looks again, as the lookup by unique index does.
- **Test.** `test_primary_has_what_a_standby_has_shown` in `tests/integration/test_statement_snapshots.py`.
