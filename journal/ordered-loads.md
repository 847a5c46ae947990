# Loads in key order

## Problem

A large `COPY` in took 1.07 to 1.49 times PostgreSQL's time. In a profile of the statement on the
primary, the lock table's insertion and removal were a quarter of the session's CPU time, and parsing a
third. The session also waited for each spill, and the flushes and compactions of the spill's index used
more than half as much CPU time as the session.

**Floor.** Parsing and evaluating a row are 40% of the session's 1.9 us in that profile, so a serial
statement needs about 0.8 us per row there. The commit cannot be faster than the primary's replay, 0.86 us
per row, more than half of it in RocksDB's memtable insertion. The two phases do not overlap, because a
transaction enters the WAL only at its commit. PostgreSQL replicates while it parses.

## Changes

Four nodes per variant on one 8-core VM, 200,000 rows of five columns in text format, ascending keys,
seven runs with the variants in turn. Nanoseconds of elapsed time per row, median and range. Each line
adds one change to the line above. These runs did not check the tables; `bench.interfaces` does.

| Variant | Statement | Commit | Both |
|---|---|---|---|
| Before | 3,766 (3,159-4,989) | 1,409 (1,206-2,410) | 5,175 (4,365-7,399) |
| Ascending keys share 4 KiB entries of the spill's index | 3,406 (3,113-4,351) | 1,333 (1,131-2,398) | 4,643 (4,420-6,749) |
| A batch is grouped by a merge instead of a B-tree | 3,271 (2,594-4,378) | 1,314 (1,075-2,508) | 4,612 (3,734-6,886) |
| Ascending inserts append their lock to the spill | 2,498 (2,346-3,110) | 1,215 (1,055-2,297) | 3,605 (3,478-5,407) |
| PostgreSQL 18 | 2,755 (2,455-3,325) | 748 (344-1,046) | 3,600 (2,965-4,111) |

The merge's gain is within the noise, and its binary also had unrelated changes. That the index's
RocksDB was the largest cost was a wrong guess: the lock table cost twice as much elapsed time.

An appended lock is as exact as any other. It is added under the mutex of the key's lock table shard, and
only if the key has no entry there. Everyone else acquires the entry first and then searches the spills.
A lock on the whole gap would be cheaper still, but would block other inserts into it.

## What remains

Other loads of the same rows remain slow. Statement and commit, in three runs:

| Load | Before | After | PostgreSQL 18 |
|---|---|---|---|
| Random keys | 11,658 (10,909-11,666) | 10,508 (10,023-10,999) | 4,246 (3,844-4,514) |
| A secondary index | 9,403 (9,034-10,319) | 8,158 (7,688-8,628) | 3,898 (3,114-4,209) |
| No primary key | 2,763 (2,715-2,832) | 2,460 (2,425-2,560) | 1,131 (1,083-1,374) |

A random key costs two lookups in the spill's index and one in the store.

`COPY` out as text is slow mostly because the benchmark starts it when the load has committed, while all
four nodes drain the overlay: 1,510 (1,289-1,692) ns per row then, and 929 (728-1,110) after the drain.
PostgreSQL takes 856 (697-923) and 783 (697-906).

Not built: chunks could write ascending inserts straight to their keys, with an LSN that snapshots hide
until the commit record, and an abort would purge them. That would remove the drain. Every comparison of a
row's LSN with a snapshot's would have to know the hidden LSNs. A lean chunk would also have to mark its
inserts: after a rollback to a savepoint, the first logged put of a key can be an update.

## Loads in any order

The [key filter](key-filter.md) and a Bloom filter of the spill's index had removed the three lookups of a
random key. `bench.interfaces --groups unordered-copy` then timed each further change, with all variants at
once on a 32-core VM. Microseconds of elapsed time per row, in three runs; compare within a position.

| Variant | Random keys | A secondary index | No primary key |
|---|---|---|---|
| Before | 8.8, 7.2, 7.1 | 9.4, 7.4, 7.8 | 4.0, 2.8, 2.9 |
| The index is written in the background | 8.5, 6.9, 6.6 | 8.6, 7.0, 6.9 | 3.7, 2.6, 3.3 |
| Inserts append their locks in any order | 8.0, 6.3, 5.8 | 9.1, 6.8, 6.7 | 3.9, 3.0, 2.8 |
| The memtable reuses its last leaf | 8.0, 5.8, 6.6 | 8.6, 6.9, 6.9 | 3.6, 2.7, 2.7 |
| PostgreSQL 18 | 4.9, 3.3, 3.8 | 5.3, 4.4, 4.5 | 1.3, 1.5, 1.4 |

The last gain is within the noise. A failed background write needs no undo: its entries stay readable in memory,
and the next spill retries it. Hashing every appended key cost a load in key order 5%, so only the unordered
ones are hashed. No single cost remains; parity needs a commit whose replay overlaps the statement.

Alone on that VM (60f3760), the three loads took 1.41-1.98, 1.35-1.45 and 1.15-1.72 times PostgreSQL's time.
A load in key order took 1.30-1.45 times, against 0.965 earlier on 8 cores. The old code was not timed on this
machine, so part of that may be a regression: the spilled locks' filter is 6% of its profile.
