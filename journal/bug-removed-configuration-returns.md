# A power loss brought back a removed node's configuration

- **Found by:** an independent tester of power losses (a model).
- **Symptom:** `cluster up` started the removed node and failed.
- **Cause:** the directory was not synced after the removal.
- **Fix:** sync it, and likewise after restore removes its staging directory.
- **Test:** none in the suite. The tester's power loss on a loop device passes now.
