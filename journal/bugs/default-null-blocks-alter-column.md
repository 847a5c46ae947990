# DEFAULT NULL made valid ALTER COLUMN commands fail

- **Found by.** An independent tester of transactions (a model).
- **Symptom.** 42804 for TYPE with USING, and 55000 for ADD GENERATED.
- **Cause.** A null constant counted as a default.
- **Fix.** Both commands first remove such a default, which also covers stored tables.
- **Test.** `test_null_default_is_no_default` in `tests/integration/test_column_defaults.py`.
