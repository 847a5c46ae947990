# An update of an unreferenced key locked the child tables

- **Found by.** An independent tester of request histories (a model).
- **Symptom.** An update of a parent's unique column waited for DDL on a child table that references another one.
- **Cause.** The change of any unique key locked all child tables, before the test of their foreign keys.
- **Fix.** A child table is locked at the first row that removes a key which it references.
- **Cost and scope.** None.
- **Test.** `test_update_of_an_unreferenced_key_locks_no_child_table` in `tests/integration/test_isolation.py`.
