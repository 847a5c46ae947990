# An independent reading of slots and streams

A model that wrote none of the code read the slot, stream and decoding sources after the work in
[slot-polling.md](slot-polling.md), [slots-after-a-loss.md](slots-after-a-loss.md) and
[publications-of-open-writes.md](publications-of-open-writes.md), and tried each suspicion on a cluster.

## Faults

| Fault | Fix |
|---|---|
| `BEGIN; INSERT ... SELECT FROM pg_logical_slot_get_changes(...); ROLLBACK` consumed rows that nobody had. So did a cursor or portal that was closed with unfetched rows. | Each call is tracked with its portals and write counts, and is undone with them. |
| An unrelated error under a later savepoint discarded the advance, but the stored rows committed and came again. | An error undoes only the calls whose rows its response can have. |
| A copy in the consuming query started before the consumed rows. | The copy is advanced too. |
| `DROP_REPLICATION_SLOT ... WAIT` waited for its own session's deferred advance. | It discards that advance, and never waits for its own session. |
| `pg_replication_slot_advance` refused a `pg_current_wal_lsn()` from the end of a poll, because the slot had passed its own records. | The slot stores where those records start. Comparing with the log's trailing slot records needs no field, but fails after any commit. |
| Streams of a local and a cluster slot shared the output of a transaction whose publications had changed, although their rules differ. | Such output is not shared. |
| `START_REPLICATION` beyond the end of the WAL skipped commits, as PostgreSQL does. That is a consumer's position after a loss, on a slot that was created again. | 55000 for a cluster slot. It cannot be detected once the WAL has passed the position. Invalidation would be lasting, but would let a typing error destroy a slot. |

A portal with a row limit must consume for `SELECT count(*)` and not for `SELECT data`. The function's
own state cannot tell them apart under a sort, so a portal that has consumed fetches one row ahead.

## No fault found

- A segment that is emptied, halved, zeroed or replaced by another invalidates the slot of a single node.
  A standby with a halved, zeroed or missing one reseeds, and the slot decodes.
- After a forced primary beside 0.1.0 members, also with a crash, every slot is invalid on every node. The
  off record invalidates the old members' local slots.
- By reading: concurrent WAL passes the LSN of a transactional message before its commit in PostgreSQL too.
  Only a comparison with the delivered message's LSN differs, and that LSN does not exist before the commit.

## Left as it is

- 0.1.0's own `force-primary` on a 0.1.0 node leaves all slots valid, also on upgraded members.
- Format 1 cannot store the epoch of local slots, so after a loss each restart invalidates them until the
  upgrade ends.
- An empty poll logs three records. That costs WAL, but no result.
- A poll can get a 55006 just after a switchover has ended the previous one (4 times in 20 switchovers).
- Local slots, and all slots after a concurrent creation, use the publications of the commit.

## Changed tests

| Test | Verdict |
|---|---|
| The simulator's "only the holder moves a slot" | Weaker: any held slot could pass a slot record, and only the named slot was compared. Now every slot is, and its holder must have declared itself caught up. That showed that 1,000 seeds never passed a later record, so streams now also end with an advance and a release. |
| Corrupt `local_slots` | Stricter in its result, but it had lost the case that only the checksum detects. Restored. |
| Positions survive a crash of all nodes | Waits for the release, which follows the durable advance. As strict as at-least-once delivery allows. |
| Different column lists; a table published during a write | Both asserted what PostgreSQL does not do. Their replacements compare with PostgreSQL. |
| The stream checker | Only the tolerance of `now()` grows, by the measured offset of the wall clock. |

## A later attempt from outside

Another model, which wrote none of these four designs, tested them against the manual with scripts that were not kept.
It found no loss or leak.

| Design | Attempt |
|---|---|
| [Published values](published-values.md) | 12 seeds of 400 steps: three open writers of inserts, changes of two publications' column lists and filters, and other slots' creations. Two slots delivered exactly the values that a model of the rules selected. |
| [Consuming calls](slot-consumption.md) | 462 nestings of 21 query forms. 103 got 0A000, and after each of the 462 every change was in the result or still in the slot. |
| [Lock rechecks](lock-recheck.md) | 243 pairs of conflicting decrements in nine forms. 18 got 40001, and no update was lost or passed its condition wrongly. |
| [LSN jumps](lsn-jumps.md) | Eight restores from a random tree of backups. All 150 uses of another branch's LSN were refused, and each ancestor's LSN was accepted. |

## Details of the implementation

Confirmations are WAL records themselves. Once a consumer has confirmed a keepalive, its slot advances over
slot records by itself, so the lag of an idle consumer is 0 and the WAL does not grow. One that confirms only
commits stays at its last commit.
