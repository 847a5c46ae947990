# `cluster down` and `cluster restart` did not take turns

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** a node ran after `down` had succeeded, and `restart` waited for it without end.
- **Cause:** `restart` held no directory lock between a stop and the start.
- **Fix:** `restart` and `add-node` hold it until the node runs. `restart` fails if the node has stopped
  meanwhile, and both fail after 10 s without a primary.
- **Test:** `test_restart_starts_no_node_that_another_command_has_stopped` in
  `tests/integration/test_recovery_procedures.py`.
