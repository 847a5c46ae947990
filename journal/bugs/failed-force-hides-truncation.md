# A `force-primary` whose start failed hid the truncation of the WAL

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** the next start lacked commits, its slots stayed valid, and a consumer skipped later commits. No
  release had this bug.
- **Cause:** the first fix for [a refused force](refused-force-primary-takes-effect.md) restored the
  previous vote after any failed start, also one that had already truncated the WAL.
- **Fix:** the command refuses before it writes the vote, and never undoes it. Its error says that the node
  remains forced.
- **Test:** `test_force_stays_in_effect_after_a_failed_start` in
  `tests/integration/test_recovery_procedures.py`.
