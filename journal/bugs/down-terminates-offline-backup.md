# `cluster down` terminated an offline backup

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** the backup died of SIGTERM, and `cluster status` showed its pid.
- **Cause:** any holder of the directory's lock counted as the node.
- **Fix:** a command locks the file from its second byte on. That still excludes a node, and only the holder
  of the first byte gets signals.
- **Test:** `test_down_leaves_an_offline_backup_running` in `tests/integration/test_recovery_procedures.py`.
