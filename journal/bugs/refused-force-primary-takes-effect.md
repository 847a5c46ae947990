# A refused `force-primary` took effect at the next start

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** after the WAL was repaired, a normal start invalidated every slot.
- **Cause:** the command wrote the forced vote file, and left it when the node refused to start.
- **Fix:** the command checks the WAL, the term history and the row store before it writes the vote, so a
  killed command can leave only a force that it has accepted.
- **Failed attempt:** restoring the vote after a failed start [hid a loss](failed-force-hides-truncation.md).
- **Test:** `test_refused_force_has_no_later_effect` in `tests/integration/test_recovery_procedures.py`.
