# A power loss damaged a finished backup

- **Found by:** an independent tester of power losses (a model).
- **Symptom:** restore reported a wrong checksum of `wal/synced`.
- **Cause:** the WAL overwrites that file without a sync, but the manifest durably had its new checksum.
- **Fix:** `write_manifest` syncs each file and its directory first, for both kinds of backup.
- **Test:** none in the suite. The tester's power loss on a loop device passes now. A test that failed each
  file's sync passed without the fix too, and was discarded.
