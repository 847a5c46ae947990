# Bug: a slot name of any length is logged

Found on the release build of 0.2.0 by an independent tester of the slots (a model). `DROP_REPLICATION_SLOT`
with a 60 MB name wrote it to the WAL and stalled commits.

Cause: only a creation validated the name. Fix: the parser of replication commands checks its length, and the
error no longer quotes it. The SQL functions take the type `name`, which is bounded. No cost.

Test: `test_long_slot_name_is_refused_without_a_record` in `tests/integration/test_late_slot_commands.py`.
