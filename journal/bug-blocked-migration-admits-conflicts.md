# A blocked migration admitted new conflicts

- **Found by.** An independent tester of operations (a model).
- **Symptom.** With `migration_blocked`, `köln` could be inserted beside `KÖLN` under a unique `lower(name)`.
- **Cause.** The copies were built only if there was no conflict, and erased after a failed attempt.
- **Fix.** They are always added, and stay between attempts. While conflicts exist, the build of a unique copy
  skips the rows that it rejects.
- **Cost and scope.** Writers maintain the copies for as long as the migration waits, and a rewrite of a table
  with conflicts fails. Of two conflicting rows only one has an entry, so after its deletion a third can be
  inserted until the next attempt.
- **Still open.** Closing that gap needs a table scan in each deletion, or a new kind of index entry for skipped
  rows. Neither was tried: the insert is valid under the rules in force, and the next attempt reports it.
- **Test.** `test_waiting_migration_admits_no_new_conflict` in `tests/formats/test_unicode_migration.py`. It
  replaces an assertion that such an insert succeeds.
