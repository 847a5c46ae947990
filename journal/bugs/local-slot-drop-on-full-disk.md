# Bug: a local slot keeps its WAL on a full disk

Found on the release build of 0.2.0 by an independent tester of the slots (a model). The slot showed as lost,
but no WAL was removed, and its drop closed the connection.

Cause: only a successful rewrite of `local_slots` released WAL, and that needs a new file.

Fix: after a failed write, the stored positions of dropped and invalidated slots no longer retain WAL. Startup
already invalidates a stored slot whose WAL is gone.

Test: `test_invalidated_local_slot_frees_a_full_disk` in `tests/integration/test_slot_resources.py`.

A drop while no byte was free still ended with 08007. The node now keeps an unnamed file of twice the size of
`local_slots`, and frees it for such a write (`test_local_slot_is_dropped_on_a_full_disk`).
