# DROP INDEX during the migration's backfill reported migration_blocked

- **Found by.** An independent tester of the operator's tools (a model).
- **Symptom.** The cluster was degraded with "index was concurrently dropped" until the next attempt. `DROP TABLE`
  did the same.
- **Cause.** The migration shares its backfill with `CREATE INDEX CONCURRENTLY`, for which a drop is an error.
- **Fix.** The backfill just ends, and only the last step of that statement raises the error.
- **Test.** `test_drop_during_the_backfill_blocks_no_migration` in `tests/formats/test_unicode_migration.py`.
