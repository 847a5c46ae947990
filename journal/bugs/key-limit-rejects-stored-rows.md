# The limit on index entries rejected stored rows

- **Found by.** An independent tester of the operator's tools (a model) for the migration, and a developer (a
  model) for the rest.
- **Symptom.** A row with a key above 64 KiB from an earlier release got 54000 in an update of another indexed
  column or of its primary key. It also prevented table rewrites and the Unicode migration.
- **Cause.** The limit applied to each added entry, also to one that only replaced a stored entry.
- **Fix.** An entry is exempt if its predecessor or its row's primary key exceeds the limit. In a rewrite, the
  predecessor is the entry of the unconverted row. The migration does not check its copies of indexes.
- **Failed attempt.** At first a rewrite checked no existing index. An independent tester (a model) then stored a
  new key of 3.2 MB through `ALTER COLUMN TYPE ... USING`.
- **Cost and scope.** A rewrite copies each row once more. An `INSERT` of a row with a long key, as from a dump,
  still gets 54000.
- **Test.** The first three tests of `tests/formats/test_old_indexes.py`.
