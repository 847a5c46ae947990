# Bug: relayed session misses local slot

After a switchover, a direct session of the former primary gets 42704 at its first use of that node's local
slot.

Found by an independent tester of the session fixes (a model). By reading, the session runs on the new primary,
which does not know the slot.

The bug is open. `test_relayed_session_is_not_told_that_its_local_slot_is_missing` in `tests/known_issues` shows
it.
