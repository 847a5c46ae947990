# Bug: a timed-out creation takes effect

Found by a reader of the manual and the journal (a model). A creation that got 08007 could still leave a slot,
which held WAL and rich mode for good.

Cause: the release that follows an error removes only an unfinished slot, and the persist command before it
could still be applied.

Fix: after an unknown outcome the node queues a drop of exactly that slot. It has no effect if a session has
acquired the slot meanwhile, because that consumer has seen the creation succeed.

Test: `test_creation_with_an_unknown_outcome_is_undone_unless_used` in
`tests/integration/test_late_slot_commands.py`.

That left three cases: the node restarts before its drop is logged; a gateway loses its link; a gateway gives up on a
paused primary, which an independent tester of histories (a model) saw six times.

| Option | Result |
|---|---|
| A third record that confirms the slot after the client has the result, and a drop of unconfirmed slots | Rejected on paper. A kill right after a successful creation would lose the slot, which is worse than keeping one. |
| A third record before the result | It moves the gap: the last record of any protocol can commit unacknowledged. |
| Whoever knows that no result was sent undoes the creation | Chosen. |

The node creates an empty marker file before the persist command, and removes it just before the result. Startup undoes
the marked creations. A field in `local_slots` would have needed two atomic rewrites, and would fail on a full disk.
The node also gives its relay a signed rollback request, which the relay sends to the current primary if it ends the
session before it has passed on a row. The node cannot decide that itself, because a link can fail after the delivery.
Cost: two directory syncs, and behind a relay one round trip.

At first the creating function removed the marker itself, so a kill during the rest of the request kept the slot. Now
the connection removes it before it next sends anything, or the session at its end, because a fatal error follows the
buffered result. Any output counts, since undoing a slot whose result may have arrived is the worse error. Flushing the
result after its statement would have missed a wait inside that statement, and libpq's `PQexec` would not show it.

That first version lost changes, as a review (a model) found: a request that copied a slot and dropped the source lost both
at a kill. An advance of the source had the same effect on the skipped changes. Before either, the session now acquires
the copy, which counts as a use.

The undo could also come late: a retry on another node got 42710, and the unused slot disappeared when the killed node
returned. Only that node knows whether it sent the result, so the others can neither undo nor replace the slot.

| Answer to the retry | Result |
|---|---|
| Wait for the killed node | It may never return, and every node would need to know which creations are in doubt. |
| 42710, which counts as a use of the slot | Chosen, from cluster version 4, since all nodes must apply the same rule. The answer stays true. A client that retries until it succeeds must drop the slot, as in PostgreSQL. |

A retry also got 42710 for an unfinished slot in the second before its killed node was revoked. It now waits for that.

What remains (`tests/known_issues/test_open_slot_bugs.py` has the last three):

- A kill between the marker's removal and the write to the socket, and a node that never returns, keep the slot.
- A local slot has no marker. It has no unique creation LSN, and its first use is not durable at once, so an undo could
  drop a slot that a consumer has.
- `pg_replication_slots` lists a slot that is later undone. Counting a listing as a use would let any monitoring keep
  every failed creation.
- A copy of the directory with the marker undoes a successful creation, unless something shows that the copy is old.

Tests: `tests/integration/test_slot_lifetimes.py`.

## Temporary slots

The revocation after 1 s of silence also dropped a paused node's temporary slots, and their sessions continued without
them. One longer timeout would keep a killed node's slot, and its name, for as long. So the primary distinguishes a
connection that its peer closed from one that timed out. In the second case the first revocation keeps temporary
slots, and another follows after 25 s. A node that applies the loss of such a slot ends its session.
