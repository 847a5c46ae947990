# An index on a cast to interval second kept the keys of 0.1.0

- **Found by.** An independent tester of operations (a model).
- **Symptom.** After the upgrade, lookups missed rows and returned others, and duplicates were accepted.
- **Cause.** 0.1.0 dropped the fraction in that cast and 0.2.0 keeps it, but nothing rebuilt the index.
- **Fix.** The Unicode migration rebuilds these indexes, and queries do not use them before it. In a database
  that is already migrated, each new primary compares them with their tables, and rebuilds those that differ.
  Duplicates are reported as `migration_blocked`. From format 3, the catalog marks an index that is new, verified
  or rebuilt, and queries use no other index with that cast.
- **Before the rebuild.** A unique index lacks the keys of old rows, and has keys that no row has. Each primary's
  first writer of a new key scans the table and puts the missing keys into a Bloom filter. A writer whose key is in
  that filter scans for the duplicate. One that finds an entry checks its row, and removes the entry if it is
  outdated. A lookup of the truncated key was rejected, because it misses predicates and sums of casts.
  An independent tester (a model) found that an update of a primary key at first lacked that removal.
- **Cost and scope.** Those scans, 4 MiB for the filter, and a scan to verify each index. Queries do without the
  index until the cluster has format 3. With millions of old rows, false positives of the filter cause further
  scans. Checks and row filters follow the new cast without a validation. A cast that keeps the old result until
  the migration was rejected, because it would truncate stored values again.
- **Test.** `test_index_on_a_cast_to_seconds_is_rebuilt` in `tests/formats/test_unicode_migration.py`, and the
  tests of interval indexes in `tests/formats/test_old_indexes.py`.
