# The migration changed the replaced row filter of an open writer

- **Found by.** An independent tester of the operator's tools (a model).
- **Symptom.** A transaction wrote a row, its table's filter was removed, the Unicode migration completed, and the
  transaction committed. The stream then lacked a selected row, or had an excluded one.
- **Cause.** The commit records the old filter, which is decoded with the rules at the commit. The migration waited
  only for the writers of tables that still had a filter.
- **Fix.** The primary remembers the filtered tables at each change of the publications before the migration, which
  waits for their writers too. Memory suffices, because no writer outlives its primary.
- **Cost and scope.** A long writer of such a table delays the migration, even if the filter has no case rules.
- **Test.** `test_open_writer_keeps_the_rules_of_a_replaced_row_filter` in
  `tests/formats/test_unicode_migration.py`.
