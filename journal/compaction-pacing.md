# Pacing compactions and bulk writers

## Problem

The pacer read the backlog only after an eighth of a memtable of foreground writes, and halved the rate every
second. So at low write rates, and during RocksDB's own stalls, compaction stayed near 24 MiB/s however far behind
it was. Only chunked commits and index builds paused for a backlog. A load in ordinary transactions ran into
RocksDB's stall, which holds the one replay thread and with it every commit.

## What RocksDB 7.8.3 does

| Source | Finding | Consequence |
|---|---|---|
| `RecalculateWriteStallConditions`, `GetBGJobLimits` | One compaction runs at a time until level 0 has 12 files or a quarter of the soft limit, 16 GB, is pending | More threads alone would have changed little. With both pending limits at 0, all threads are always usable. |
| `SanitizeOptions` | A soft limit of 0 becomes the hard limit | Both must be 0 |
| `SanitizeOptions` | The delayed write rate starts at the rate limiter's | A stall begins at 24 MiB/s, and falls from there |
| `EstimateCompactionBytesNeeded` | A full level 0 counts 11 times for each lower level | Up to 20 GB are routinely pending at 2 TB, and under 2 GB in a small store. No constant fits both; the old ones were 1 and 32 GiB. |
| `Version::GetSstFilesSize` | Visits all files under the mutex | The store's size is read once a second, and only while compactions are due |
| `CompactionJob::Run` | Subcompactions start a `std::thread` each | They would abort a node at its [limit on threads](bug-thread-limit-aborts-node.md), so they stay off, and level 0 is compacted by one thread |

## Design

A timer reads the backlog every 100 ms. The rate is the pending work divided by a minute. While the store is
behind, it only doubles. The thresholds on pending work are multiples of what a full level 0 causes at the store's
size.

Options for bulk writers, of which only the last was built:

- A pause above a threshold, as chunked commits had. The writers alternate between full speed and nothing.
- A fixed curve from the backlog to a rate. It needs to know the machine's speed, and the 8 to 16 files that leave
  level 0 at once would change the rate a hundredfold.
- The writers' own recent rate times (1 - pressure) / pressure. It has no constant for the machine, and is
  continuous where it begins. Waiters share the rate equally: in a queue, a commit of 40 KB would wait behind
  megabytes.

Memtables stay at 128 MiB on large machines, because the default `max_wal_size` flushes them every 256 MB of WAL.

## A load beside short transactions

One node with `memory_budget = 256MB`, testing builds, six pinned cores of a machine with a load average of 27 to
67. For 60 s, four sessions inserted 2,000 rows of 200 bytes per transaction into a table with two random indexes.
A fifth updated one row every 50 ms, timed from its schedule. Row counts were checked. Runs alternated.

| Build | Load average | Rows/s | Update: p99, ms | Maximum, ms | RocksDB's stall messages |
|---|---|---|---|---|---|
| Before (f3986f7) | 27, 62, 57 | 165,000; 95,000; 140,000 | 808; 2,206; 1,269 | 1,213; 2,444; 1,570 | 55; 19; 31 |
| After | 28, 53, 67 | 129,000; 103,000; 85,000 | 80; 175; 695 | 151; 294; 829 | 0; 0; 0 |
| Before, repeated | 16, 19, 27 | 186,000; 185,000; 153,000 | 910; 686; 3,198 | 1,059; 971; 3,585 | 67; 81; 41 |
| After, with [files per table and Zstandard](table-files.md) and other commits | 17, 16, 44 | 166,000; 158,000; 142,000 | 39; 67; 54 | 107; 174; 84 | 0; 0; 0 |

The load is 7-15% slower in the second series, and about a fifth in the first. Whether that is the work that the
old build piles up, or idle compaction threads, was not examined. The scale model shared the six cores in both.

## A load in small transactions

Transactions under 32 KiB were never slowed. They now have a second throttle of the same kind, which begins where the
first reaches its minimum rate. Its waits are proportional to the size, so a loader's commit of 12 KB waits far longer
than an update of one row. RocksDB's own limits moved from 32 files and 3 memtables to 42 and 4, to leave that throttle
a range.

96 sessions inserted ten rows of 1 KB with three random keys per transaction for 30 s, with `memory_budget = 16MB`, so
that they have more than a memtable in flight. Both testing builds ran at once, at load averages of 74-125. One run
each, with row counts checked:

| Build | Rows/s | Slowest read; update, ms | RocksDB's stall messages: level 0; memtables |
|---|---|---|---|
| 4403c5f0 | 14,400; 19,700 | 877, 1,086; 4,088, 1,825 | 63, 127; 216, 237 |
| The throttle, with the limit of 3 memtables | 13,600 | 194; 301 | 0; 145 |
| With 4 (chosen) | 18,100 | 87; 172 | 0; 9 |

With 32 sessions and 32 MB, the old build logged three stalls and the new one none.

## The scale model

`bench/scale_model.cc`, divisor 1,024, on tmpfs. A turnover writes a tenth of the store, which is what the level
above the bottom holds. Write amplification is bytes written to table files per byte of keys and values. RocksDB
logged no stall in either run.

| Turnover | LZ4, files not cut (d616b88) | Files cut at tables, Zstandard (before c82c98d) |
|---|---|---|
| 0.5 | 9.6 | 8.9 |
| 1 | 11.5 | 10.3 |
| 1.5 | 12.9 | 10.8 |
| 2 | 16.4 | 11.5 |
| 2.25; 2.5; 2.75; 3 | | 13.8; 13.6; 13.5; 13.4 |
| Modeled size and files at the end | 2,200 GiB; 34,011 | 2,031 GiB; 33,267 |
| Most files in level 0; most pending | 24; 71 GiB | 26; 62 GiB |

The throttle held the pending work near 60 GiB, 2.7 times the estimated cycle. A backlog lowers the amplification,
because each compaction moves more. The first run then continued at the divided 20,000 transactions/s. Its backlog
fell from 53 GiB to 1 within 150 s, at an average of 195 MiB/s. Three more such intervals had amplifications of 23.3,
19.1 and 16.1 (35, 29 and 24 MiB/s), too short for a steady figure, and at most 3 GiB pending. So the estimate of
20 GB is an upper bound. All 4,547,612 parcels were correct. The second run was stopped before its check.

Not done: the block cache is still an eighth of the budget, which at 2 TB is less than the filters and indexes.
Admission follows only the primary's store.
