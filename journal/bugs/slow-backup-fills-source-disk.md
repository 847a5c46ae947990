# Bug: a slow backup fills its source's disk

Found by an independent tester of the operator's tools (a model). A backup was read more slowly than WAL was written,
and writes got 53100 for as long as it ran.

Cause: the limit on the WAL that a backup or reseed retains was checked only between the row store's files.

Fix: it is checked before each chunk, of the WAL too, and counts only what is unsent.

Test: `test_backup_fails_if_its_unsent_wal_fills_the_disk` in `tests/integration/test_degraded_operations.py`.

Cost: one `statvfs` call per MiB.

An independent tester of this fix (a model) stopped the reader altogether. Nothing was checked while a send
waited, for up to 60 s. Now the [disk ledger](../disk-ledger.md) revokes the hold
(`test_stopped_backup_releases_its_wal_on_a_full_disk`).
