# A power loss damaged a finished backup

- **Found by:** an independent tester of power losses (a model).
- **Symptom:** restore reported a wrong checksum of `wal/synced`.
- **Cause:** the WAL overwrites that file without a sync, but the manifest durably had its new checksum.
- **Fix:** `write_manifest` syncs each file and its directory first, for both kinds of backup.
- **Test:** `test_backup_is_synced_before_its_manifest` in `tests/integration/test_power_losses.py`.
