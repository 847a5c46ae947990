# Bug: a local slot's peek ends before the current LSN

Found by an independent tester of clients' histories (a model). A consumer peeked up to `pg_current_wal_lsn()`
and advanced to it, and lost 89 of 18,423 commits. No release had this: an attempted fix for [the primary's
stale position](primary-catalog-behind-standby.md) had made that function return the committed LSN, which
can be ahead of replay.

Fix: the function waits for replay instead. So do `IDENTIFY_SYSTEM` and the acquisition of a local slot,
because the LSN can also come from a standby. Cost: that wait.

Test: `test_local_peek_reaches_an_lsn_that_another_node_has_shown` in
`tests/integration/test_slot_polling.py`.
