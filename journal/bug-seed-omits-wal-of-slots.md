# Bug: seed omits wal of slots

A primary with corrupt WAL before a slot's position seeds its only standby without that slot's intact WAL, so
the slot is invalidated.

Found by an independent tester of the recovery fixes (a model). By reading, `send_seed` then starts at the redo
LSN, wherever the damage is.

The bug is open. `test_slot_survives_corruption_before_its_position` in `tests/known_issues` shows it.
