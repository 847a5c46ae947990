# Bug: a position from a lost history is accepted

Found by a reader of the manual and the journal (a model). A consumer that keeps its position after a restore
or a forced election, and passes it to a new slot, skips the commits before that position.

Fixed in part: a local slot now also refuses a position beyond the end of the WAL
(`test_local_slot_refuses_a_position_beyond_the_wal` in `tests/integration/test_slot_streams.py`).

Open: once the new WAL has passed the position, it is a valid LSN, and the protocol sends nothing else.
Refusing every start beyond a new slot's position would break clients that skip ahead on purpose. The fix left
to try is to continue a new history at a much higher LSN, which needs a WAL with gaps. The old slots are
invalidated, so the consumer has had an error that tells it to reload. The case of 0.1.0's `force-primary`
during an upgrade was not examined.
