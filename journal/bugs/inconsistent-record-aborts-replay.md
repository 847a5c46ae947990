# A record that contradicted the state aborted replay

- **Found by:** a review (a model) of the project's manual, journal and earlier work.
- **Symptom:** a patch of a row that the same batch had erased, or a status record that repeated the mode,
  failed an assertion on each node that replayed it.
- **Cause:** both were checked as invariants, although they come from the WAL.
- **Fix:** both throw XX001, which stops replay and reports `replay_failed`. The other assertions on that path
  check the node's own state.
- **Test:** `StoreTest.PatchOfAKeyThatTheBatchHasErasedIsAnError`, and
  `test_standby_survives_a_record_that_it_cannot_replay` in `tests/integration/test_invalid_logs.py`.
