# A refused `force-primary` took effect at the next start

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** after the WAL was repaired, a normal start invalidated every slot.
- **Cause:** the command wrote the forced vote file, and left it when the node refused to start.
- **Fix:** restore the previous vote if the node has exited with the forced one unused. A command that is
  killed in between still leaves it.
- **Test:** `test_refused_force_has_no_later_effect` in `tests/integration/test_recovery_procedures.py`.
