# A constraint that was dropped during the Unicode migration was still enforced

- **Found by.** An independent tester of operations (a model).
- **Symptom.** 23505 or 23514 for a hidden `pg_unicode_*` copy, and `ON CONFLICT DO NOTHING` skipped rows. After
  a change to `COLLATE "C"`, the copies stayed for good.
- **Cause.** A drop left the copy, and the clean-up visited only tables that still depended on the rules.
- **Fix.** A drop removes the copy too. Any table with a copy counts as affected, also in a database that 0.2.0
  has migrated: each new primary checks that once.
- **Test.** `test_no_copy_outlives_its_index_or_check` in `tests/formats/test_unicode_migration.py`. No fixture
  has a copy that 0.2.0 left.
