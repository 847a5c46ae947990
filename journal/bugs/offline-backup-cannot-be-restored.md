# Bug: an offline backup cannot be restored

Found by an independent tester of the operator's tools (a model). A node had a damaged record before its checkpoint, in
the last WAL segment. It started with all its rows, and its offline backup succeeded, but the restore failed.

Cause: the restore opened the WAL without the checkpoint's redo LSN, so it scanned records that no recovery needs.

Fix: it passes that LSN, as every other opening of an existing WAL does. Cost: none. In a restored cluster of three, the
first node then met the damage, gave up its role and reseeded.

Test: `test_offline_backup_with_damage_before_its_checkpoint_is_restored` in
`tests/integration/test_degraded_operations.py`.
