# A blocked migration admitted new conflicts

- **Found by.** An independent tester of operations (a model).
- **Symptom.** With `migration_blocked`, `köln` could be inserted beside `KÖLN` under a unique `lower(name)`.
- **Cause.** The copies were built only if there was no conflict, and erased after a failed attempt.
- **Fix.** They are always added, and stay between attempts. While conflicts exist, the build of a unique copy
  skips the rows that it rejects. Of two conflicting rows only one has an entry, so its deletion admitted a third.
  The build therefore puts each skipped key into a Bloom filter, and a writer of such a key scans the table for a
  duplicate. A new kind of index entry was rejected, because 0.2.0 would not maintain it.
- **Cost and scope.** Writers maintain the copies for as long as the migration waits, and a rewrite of a table
  with conflicts fails. The filter is in memory, so a new primary has it only after its first attempt, which is
  also when it reports `migration_blocked`. A conflict from before then is reported by the next attempt.
- **Test.** `test_waiting_migration_admits_no_new_conflict` and `test_remaining_row_of_a_conflict_keeps_its_key`
  in `tests/formats/test_unicode_migration.py`. The first replaces an assertion that such an insert succeeds.

`tests/known_issues/test_open_health_bugs.py` shows what remains.
