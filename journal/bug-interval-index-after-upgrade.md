# An index on a cast to interval second kept the keys of 0.1.0

- **Found by.** An independent tester of operations (a model).
- **Symptom.** After the upgrade, lookups missed rows and returned others, and duplicates were accepted.
- **Cause.** 0.1.0 dropped the fraction in that cast and 0.2.0 keeps it, but nothing rebuilt the index.
- **Fix.** The Unicode migration rebuilds these indexes, and queries do not use them before it. In a database
  that is already migrated, each new primary compares them with their tables, and rebuilds those that differ.
  Duplicates are reported as `migration_blocked`. From format 3, the catalog marks an index that is new, verified
  or rebuilt, and queries use no other index with that cast.
- **Cost and scope.** A scan for each such index, and queries do without it until the cluster has format 3. Until
  the migration has filled its copy of a unique index, a duplicate of an old row is accepted and then blocks the
  rebuild. Only a table scan in each write could prevent that. Checks and row filters
  follow the new cast without a validation. A cast that keeps the old result until the migration was rejected,
  because it would truncate stored values again.
- **Test.** `test_index_on_a_cast_to_seconds_is_rebuilt` in `tests/formats/test_unicode_migration.py`, and
  `test_interval_index_is_read_only_after_its_verification` in `tests/formats/test_old_indexes.py`.
