# DROP IDENTITY dropped the column's other sequences

- **Found by.** An independent tester of transactions (a model).
- **Symptom.** The sequence of a former serial column was gone.
- **Cause.** It dropped every sequence that the column owned.
- **Fix.** It drops only the one that the identity's default calls.
- **Test.** `test_drop_identity_keeps_other_sequences` in `tests/integration/test_column_defaults.py`.
