# A sequence repeated values after a rolled-back ALTER SEQUENCE

- **Found by.** An independent tester of transactions (a model).
- **Symptom.** `nextval` returned 1 after the values 1 to 5.
- **Cause.** Only RESTART allocated a new counter, so calls under the discarded definition moved the old one.
- **Fix.** Every option but OWNED BY and GENERATED continues on a copy of the counter.
- **Cost and scope.** The statement logs the position of the copy.
- **Test.** `test_rollback_of_alter_sequence_restores_the_position` in
  `tests/integration/test_column_defaults.py`.
