# SET accepted any custom name

- **Found by.** An independent tester (a model).
- **Symptom.** A name with a space was accepted, where PostgreSQL gives 42602.
- **Cause.** Any name with a dot counted as valid.
- **Fix.** Each part must be a simple identifier.
- **Test.** `test_invalid_name_of_a_custom_setting` in `tests/integration/test_failing_statements.py`.
