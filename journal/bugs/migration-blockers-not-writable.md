# Rows that blocked the migration could be neither changed nor deleted

- **Found by.** An independent tester of operations (a model).
- **Symptom.** 22P02 for any write of a row whose indexed `json` value 0.1.0 had accepted.
- **Cause.** A write computed the old index key with the stricter functions of the new release.
- **Fix.** If that fails with a data exception, the write finds the row's entry by a scan of the index, unless
  it changes none of the index's inputs. This needs no knowledge of the old input rules.
- **Cost and scope.** One scan of the index for each such row.
- **Test.** `test_row_whose_index_key_is_now_invalid_can_be_written` in
  `tests/formats/test_unicode_migration.py`.
