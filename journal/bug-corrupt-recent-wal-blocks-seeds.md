# Bug: corrupt recent wal blocks seeds

A primary with corrupt WAL after its redo LSN cannot seed a node that its quorum needs, so commits stop until a
checkpoint.

Found by an independent tester of the recovery fixes (a model). By reading, `send_seed` skips to the redo LSN,
but nothing advances it.

The bug is open. `test_primary_with_corrupt_wal_after_its_redo_lsn_seeds_its_quorum` in `tests/known_issues`
shows it.
