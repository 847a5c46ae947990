# The limit on index entries rejected stored rows

- **Found by.** An independent tester of the operator's tools (a model) for the migration, and a developer (a
  model) for the rest.
- **Symptom.** A row with a key above 64 KiB from an earlier release got 54000 in an update of another indexed
  column or of its primary key. It also prevented table rewrites and the Unicode migration.
- **Cause.** The limit applied to each added entry, also to one that only replaced a stored entry.
- **Fix.** An entry is exempt if its predecessor or its row's primary key exceeds the limit. Rewrites and the
  migration do not check the indexes that the table already has.
- **Cost and scope.** `ALTER COLUMN TYPE ... USING` can lengthen keys beyond the limit. An `INSERT` of such a row,
  as from a dump, still gets 54000.
- **Test.** The first two tests of `tests/formats/test_old_indexes.py`.

Open: an independent tester of this fix (a model) stored a new key of 3.2 MB through `ALTER COLUMN TYPE ... USING`
(`test_rewrite_refuses_a_new_key_above_the_limit` in `tests/known_issues`).
