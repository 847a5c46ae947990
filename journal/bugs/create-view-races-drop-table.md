# CREATE VIEW beside DROP TABLE crashed the primary

- **Found by.** An independent tester of the code (a model).
- **Symptom.** SIGSEGV when a source was dropped during the lock wait for another.
- **Cause.** The remaining sources came from the old catalog and were authorized in the new one.
- **Fix.** The query is bound again as soon as the catalog changes. `check_relation_access` reports 42P01 for a
  missing relation to all its callers.
- **Test.** `test_view_source_is_replaced_during_a_lock_wait` in `tests/integration/test_failing_statements.py`.
