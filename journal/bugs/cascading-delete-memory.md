# A DELETE that cascaded to several tables exceeded the memory budget

- **Found by.** An independent tester of transactions (a model).
- **Symptom.** 944 MiB with a budget of 256 MB.
- **Cause.** The key changes of actions had one queue for each run of one table, so for each row. None grew
  large enough to spill.
- **Fix.** All actions share one spilling queue, whose entries name their table.
- **Test.** `test_cascade_to_several_tables_spills_its_changes` in `tests/integration/test_foreign_keys.py`.
