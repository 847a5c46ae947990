# Checking bulk loads, direct reads and cheaper resumption

**Problem.** Sorted blocks put uncommitted rows into the tables, and table files into the store behind the caches and
ahead of the flushed state. No recorded history had such a load, a partition or a listener. The author of this check
wrote none of that code.

## Promises and their checks

The earlier promises keep their checks ([inventory-fault-workload.md](inventory-fault-workload.md)).
`python3 -m tests.fault random --bulk-loads` adds these:

| Promise | Page | Check |
|---|---|---|
| An acknowledged load is never lost, and a failed or canceled one never takes effect | guarantees | `check_bulk_loads` |
| Each snapshot on each node has a load wholly or not at all, in the table and in each index | guarantees | `check_cargo_read` |
| Two loads never both get a unique key | guarantees | `check_cargo_read`, by the counts |
| A row is in the partition of its key, also after an update has moved it | partitions | `check_cargo_read` |
| A listener gets each committed notification once, or ends, also when it moves | sessions | `check_notifications` |
| All listeners get them in one order | sessions | `check_notification_order` |

It is a separate option, so that the fixed fault tests keep their workload. Not checked: time bounds (the load average was
80 to 290 on 32 cores), power loss, and direct reads, which need more data than memory and were only read.

## Two bugs, both found by reading

Each has a test in `tests/integration/test_bulk_inserts.py` that failed first. No random run had found either.

**A dirty read through the value cache.** A lookup of the newest value noted RocksDB's sequence number, read, and cached
the result as valid from that number. Batches invalidate such a result, but the ingester's writes do not. If the lookup
waited for the disk while a load's commit began, it cached an uncommitted row for snapshots that precede the load. Those
have no hidden version to filter it with, so the same `SELECT` returned the row. The entry is now valid from the sequence
number after the read. Rejected: comparing each value's LSN with the snapshot's, because the entries of an index build
must appear in older snapshots. The first two tests passed wrongly: the key filter answered the lookup, and then a write
with the same hash made the cache reject the value.

**Half a load after `force-primary`.** A file is durable as soon as the state that hides its rows is, but the key ranges
in that state can be older. Replay normally completes them. After corrupt WAL was truncated by force, the abort erased only
the stored ranges, and 14,872 of 18,000 rows appeared. The first term of a new history epoch now extends the ranges of open
loads to all tables and indexes, which costs one background scan. Rejected: a flush before each file, which every load
would pay for, and refusing the command, which leaves only a backup. The files of a table that the lost transaction had
created can keep their space.

## Suspicions that did not hold

| Suspicion | Why not |
|---|---|
| A file without a sequence number appears in an old snapshot | It gets one while any snapshot precedes the load's first block |
| A crash keeps a file but loses the drain that erased its key before | That erasure overlaps the file in the memtable, so the entries follow it there |
| A backup has files of blocks beyond its WAL | Its WAL ends after the export, and no restore target may precede that |
| A range repair filters a block by its first LSN | The source waits for a snapshot without an open load |
| The gap cache, page cache or key filter lacks loaded keys | The commit and the abort invalidate them, and they reject older scans |
| Entries that share one sequence number break range erasure or level 0's order | The erasures follow them, and a batch has each key once |
| A skipped filter or a short direct read yields "not found" | RocksDB takes a failed filter for a match, and any other failed read is repeated |
| The shared WAL search returns an earlier commit of the session | Input offsets only rise, and it indexes only applied WAL |
| Larger WAL groups weaken I1 or I2 | They only delay syncs and sends |

## Other runs, without a finding

Scripts that were not kept:

- 1,623 random statements in 118 schemas, compared with PostgreSQL 15 and a standby: loads mixed with updates, savepoints,
  index builds, rewrites and foreign keys in one transaction, in both WAL levels.
- 30 incremental backups from a primary and a standby during competing and canceled loads. Each was restored and compared.
- 7 backfills by a strict consumer beside such loads.
- 546 creations and attachments of partitions beside 3,590 writes, moves and upserts, compared with a model.

## Planted faults

| Fault in the server | Caught as |
|---|---|
| Scans show hidden versions | consistent snapshots, and XX001 |
| A large commit drops its notification | notifications |
| An update leaves a row in its old partition | consistent snapshots, after two misses |
| An aborted load's keys are not erased | consistent snapshots, after three misses |

The misses showed a weak workload. Loads were deleted before a reader saw them moved, so one now stays. Kills and
cancellations apparently came before any block had reached the store, so half of the loads now use several statements with descending
keys, and another session cancels their commits. The last two faults were caught on one node without injected faults.

## The repeat on 3de468b

One cluster had 70 random faults (seed 4431, with `--zones --extended --inventory --bulk-loads`). It lost no commit and gave no wrong answer, but
**failed P2 twice:** two cluster slots, 90-100 MB behind, were invalidated as `wal_removed` 8 s after a standby had restarted from
`full_disk_wal_and_outage`. No disk was full. The unconfirmed guess is that the standby took the injected ENOSPC for an exhausted quota,
discarded the slots' WAL (`discard_backlog_wal`), and invalidated them once it had caught up. Four recoveries took 10.1-12.5 s on the loaded machine.
