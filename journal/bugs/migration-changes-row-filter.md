# The migration changed what a row filter selects

- **Found by.** An independent tester of the connectors (a model).
- **Symptom.** A subscriber got updates for rows that it lacked, and kept deleted ones.
- **Cause.** The migration considered only indexes and checks.
- **Fix.** Its last commit adds `COLLATE "C"` to the operands of each call in a row filter that depends on the
  rules, and waits for the open writers of those tables. Blocking on rows whose result changes was rejected:
  they are valid, and the operator could not repair them.
- **Cost and scope.** Such a filter keeps ASCII rules until it is declared again. Subscribers of a database that
  0.2.0 has migrated can have diverged already, and need a new copy.
- **Test.** `test_row_filter_selects_the_same_rows_after_the_migration` in
  `tests/formats/test_unicode_migration.py`. An older test expected the filter to change, and now expects the
  opposite.
