# `backup create` hung on a full volume

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** no message and no exit when the volume filled during the WAL.
- **Cause:** the WAL's flusher retries without end, and the command waited for it.
- **Fix:** `Wal::wait_for_flush` throws 53100. Backups, restores and reseeds use it.
- **Test:** `test_backup_commands_fail_on_a_full_volume` in `tests/integration/test_exhausted_resources.py`.
