# Bug: a position from a lost history is accepted

Found by a reader of the manual and the journal (a model). A consumer that keeps its position after a restore
or a forced election, and passes it to a new slot, skips the commits before that position.

Cause: new commits reuse the lost LSNs, and `START_REPLICATION` sends nothing but an LSN. A position beyond the
end of the WAL was refused, but a consumer that retried was admitted once the WAL had passed it.

Fixed in part. A local slot refuses a position beyond the end of the WAL too. After a loss of history, a slot
that no session has used also refuses a position that is more than one byte from a record boundary. A position
from `pg_current_wal_lsn()` or from another slot's Begin or Commit passes that check. The refusal does not count as
a use, so each retry gets it.

Tests: `test_local_slot_refuses_a_position_beyond_the_wal` in `tests/integration/test_slot_streams.py`, and
`test_new_slot_refuses_a_position_from_a_lost_history` in `test_slot_ambiguity.py`.

An independent tester of this fix (a model) found that the check waited for a quorum on an isolated node, instead of
sending the consumer to another one. That is repaired (`test_isolated_node_serves_only_its_local_slots`).

Cost, only in a cluster that was once restored or forced: a stream with a start position needs one more round trip
to the primary, and a slot's first stream reads the skipped WAL twice. That stream cannot start at the LSN of a
single change.

Open: a lost position is still accepted if it happens to be within a byte of a new record boundary, or if a
session has used the new slot before. Such a request equals a valid one, so no check can refuse it. The
alternatives were rejected on reading the code, without being built:

- Refusing every start beyond an unused slot's position breaks clients that skip ahead on purpose.
- A new history could continue at a much higher LSN. But a segment's offsets are differences of LSNs, and redo,
  replication and `wal verify` read across the point of the loss, so each would need a WAL with gaps.
- Adding an offset only to the LSNs that clients see would make them differ from those of `wal dump` and the logs.

The old slots are invalidated, so the consumer has had an error that tells it to reload. `force-primary` of 0.1.0
invalidates nothing. An upgraded member could recognize it by a term that rises by a million or more. But the forced
primary runs 0.1.0 and would keep the cluster slots valid, so the members' states would differ.

Later, [LSN jumps](../lsn-jumps.md) removed the cause and replaced the check of record boundaries.
