# `pg_current_snapshot()` from the WAL

## Problem

Electric copies a table in a REPEATABLE READ transaction, reads `pg_current_snapshot()` in it, and skips the
streamed transactions that this value calls visible. Debezium's read-only incremental snapshots compare the
stream's xids with the value before and after each chunk. Both are in those tools' sources. A wrong answer
loses or repeats a change.

Walshift had no list of active transactions. An xid is allocated just before a rich commit is appended, or by
`pg_current_xact_id()`, so xid order is close to log order but not equal to it.

## Options

| Option | Verdict |
|---|---|
| Return `next:next:` from the counter | Wrong: commits between allocation and apply would count as visible. |
| Allocate xids under the WAL's mutex, in log order | `pg_current_xact_id()` needs its value before the commit, and the record is checksummed outside that mutex. |
| A set of active xids on the primary | A second shared lock per commit, a copy per published snapshot, and no answer on a standby. |
| Derive it in the applier (chosen) | Sessions do nothing new. The same on every node. |

The first three were rejected by reasoning and not built.

Xids are consecutive, so one below the highest ended xid that has not appeared in the WAL is active. That needs
every xid to appear. A transaction that has an xid and no rich commit record logs its end as a put of one system
key, inside its lean record if it has one. Earlier releases apply that put like any other, so it needs no version. A
term-start record ends all earlier xids.

The applier stores the result under another system key with each batch in which it changed. A row snapshot
therefore contains its own xid snapshot, and restarts, seeds and backups need no code. The cost is one put of
about 15 bytes per batch in rich mode, and reading one entry twice per lean record. It has not been measured
separately.

## Cases that were easy to miss

- A statement cancelled while it waits for a new range of xids has already consumed one.
- A full disk rejects the end record. The end is kept, and no xid is allocated until it is logged.
- A chunked lean commit has no place for the entry, so its end follows it. No slot decodes such a commit.
- A store written by an earlier release has no state. The function fails with 55000 until the next term starts.
  The switchover in a rolling upgrade starts one for every node but the former primary, which replays it before
  its own upgrade.
- An earlier release keeps a stored state without updating it, after a downgrade or a seed from a newer node.
  The next upgrade then showed 32,800 ended xids as active. A store below cluster version 4 now discards the
  state when it opens.
- A primary of an earlier release logs no ends, so an upgraded standby would show its lean and aborted
  transactions as active. The function is refused for a snapshot below cluster version 4. A primary that raises
  the version has logged every end of its term, because it does so at any version.

## `age(xid)`

As in PostgreSQL, the reference is the transaction's own xid or else the next one, fixed at the first call. The
primary takes the next xid from its counter. A standby takes `xmax`, because the stored counter is the end of a
reserved range, up to 49,152 ahead. The age of xid 0 is 2,147,483,647, so the constant 0 in `datfrozenxid` would
have set off every wraparound alert. That column and a table's `relfrozenxid` now have the reference xid.
