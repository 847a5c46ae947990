# A power loss brought back a removed node's configuration

- **Found by:** an independent tester of power losses (a model).
- **Symptom:** `cluster up` started the removed node and failed.
- **Cause:** the directory was not synced after the removal.
- **Fix:** sync it, and likewise after restore removes its staging directory.
- **Test:** `test_removal_of_a_configuration_is_synced` in `tests/integration/test_power_losses.py`.
