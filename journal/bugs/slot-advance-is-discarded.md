# Bug: a reported slot advance is discarded

Found by an independent tester of clients' histories (a model). `ROLLBACK; SELECT
pg_replication_slot_advance(...)` in one request, after a stored `get_changes`, returned the target and left
the slot where it was.

Cause: the advance was deferred because the session still held the slot, but no call was left to commit it.
Fix: it is deferred only behind such a call. No cost.

Test: `test_advance_after_an_undone_call_takes_effect` in `tests/integration/test_slot_polling.py`.
