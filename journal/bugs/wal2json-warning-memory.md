# Bug: wal2json's warnings exceed the memory budget

Found on the release build of 0.2.0 by an independent tester of the slots (a model). One poll over 3.6 million
deletions from a keyless table took 780 MiB.

Cause: the SQL functions buffered a notice per row. Fix: each distinct warning is sent once per call. Streams
already flush theirs. Cost: fewer warnings than with PostgreSQL.

Test: `test_repeated_warning_is_sent_once_per_call` in `tests/integration/test_slot_polling.py`.
