# Bug: a local slot keeps its WAL on a full disk

Found on the release build of 0.2.0 by an independent tester of the slots (a model). The slot showed as lost,
but no WAL was removed, and its drop closed the connection.

Cause: only a successful rewrite of `local_slots` released WAL, and that needs a new file.

Fix: after a failed write, the stored positions of dropped and invalidated slots no longer retain WAL. Startup
already invalidates a stored slot whose WAL is gone.

Test: `test_invalidated_local_slot_frees_a_full_disk` in `tests/integration/test_slot_resources.py`.

What remains: a drop while no byte is free still ends with 08007. It takes effect and releases the WAL, and is
stored once there is space.
