# Partitions

## Problem

Retention by `DELETE` writes a tombstone for each row. Dropping a month has to take milliseconds and stall no order, and a point
statement on 1,000 partitions may cost 1.2 times that on a plain table. [The manual](../docs/partitions.md) has the behavior.

## Design

- **A partition stores its bound, and the parent lists nothing.** Adding or dropping one therefore writes no version of the parent.
  The catalog derives a `PartitionTree` from the bounds and caches it. `ColumnMap` matches columns by name. Requiring one layout
  would be simpler, but `ATTACH` and `pg_dump` of a table with a dropped column would fail.
- **A statement is planned for each distinct set of indexes,** not for each partition. The key is presented to the planner as an
  index, so pruning reuses the ranges of index scans, and works with parameters and the outer rows of joins.
- **Readers lock no partition.** They use the tree of their snapshot, whose storage outlives a `DROP`. Writers lock a partition at
  their first row in it, and refresh the catalog if they had to wait. Locking all partitions costs 1,000 locks per statement, and
  locking the parent for `DROP` queues every order behind the longest query.
- **A writer gets 40001 if a row may have moved.** A statement cannot restart, because it may have sent rows or called triggers.
- **Bounds are validated beside the writers.** `BoundsValidator` registers a watch, waits for the earlier writers, and scans without
  a lock. Later writers report a row outside the bounds to the watch, and only then is the scan repeated under the lock.
- **DDL recurses by difference.** The editor of a partition compares the old and the new parent, so few commands know of partitions.
- **A referenced table lists only the root of a foreign key.** Otherwise each new partition would lock and rewrite it.
- **A publication's rules use the column numbers of the published table.** A backfill under the root's name cannot tell a consumer
  which rows one partition held, so truncating or rewriting it restarts the root.

## Failures

- The first planner built a temporary `FromItem` for each set of indexes, which a cached plan then read after its release. The
  generated differential test found it.
- A writer that waited while rows left the default partition by `DELETE`, `INSERT` and `ATTACH` lost its update. Bounds now have a
  revision, which the writer compares.
- That revision was a counter, which `DETACH` dropped and `ATTACH` restarted at 1. So the usual split of a default partition
  (detach it, move rows, attach it again) lost a waiting update from its second time on: 65 of 18,000 writes in a 40 s run with
  284 such changes. A merge into a widened partition did too. The revision is now a new OID, and is compared in both cases; the
  same run then lost none of 27,000. A wider mix of changes then showed that an update by primary key never compared it.
  That path also skipped a moved row that another transaction had locked, because a locked key outside the snapshot counts as an
  uncommitted insert. It now gets 40001 whenever it finds no row and the key's route has changed.

## Results

Release build, with all nodes and the client on 8 cores of a loaded machine. `python3 -m bench.partitions`, with 1,000 partitions and
pipelines of 20 statements, gave this CPU time of the primary in three runs:

| µs per statement | Plain | Partitioned | Ratio of the medians |
|---|---|---|---|
| `SELECT` | 5.5-10.3 | 5.1-6.8 | 0.84 |
| `UPDATE` | 21.9-23.4 | 23.8-29.2 | 1.09 |
| `INSERT` | 19.1-23.1 | 25.7-30.0 | **1.22, a miss** |

The ranges of `SELECT` overlap, so its ratio is noise. In the profile of `INSERT`, 4% is `Catalog::find_storage_owner`, whose cache
misses grow with the number of tables, and 2.7% is routing. `DROP TABLE` took 9.9 ms in the median and 22.6 at most. The slowest
concurrent insert took 42 ms, and 46 without drops. Plain tables were not compared with an earlier commit.

`python3 -m bench.schemas --workloads outbox` has 36 partitions, an `updated_at` trigger and an outbox trigger. In one run of 6 s
Walshift committed 36,083 transactions/s, and PostgreSQL 18 at best 9,082. A trigger call still waits for unconfirmed commits.

About 4,200 statements of PostgreSQL 18's regression tests were compared once. Besides refusals, newer grammar, the precedence of errors
and details of the catalogs, these differ: `ATTACH` does not reuse an invalid partitioned index, a unique constraint cannot be attached
to a primary key's index, and `CREATE OR REPLACE TRIGGER` on the parent gets 42710 if a partition has its own trigger of that name.

## Review beside other sessions

All ordered pairs of 30 statements (row moves, foreign key actions, `ATTACH`, `DETACH`, `TRUNCATE`) ran against PostgreSQL 18
in three configurations, 2,700 in all. None left a row without its parent. The results differed only where one server
refused the second statement, mostly Walshift with 40001 after a change of the partitions. Two 25 s runs of seven random
sessions lost no update and no row.

One fault needed no concurrency: `DELETE` of a referenced row under a deferred key, then `DETACH` of the partition with
the referencing row, committed. The check at the commit no longer saw that partition, which kept a valid foreign key.
PostgreSQL 18 commits it too. `DETACH` now gets 55006 while a table above it has a deferred violation. Copying the violation
to the detached table would also accept a transaction that inserts the parent again, but needs a mapping of the keys.
