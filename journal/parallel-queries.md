# Aggregating and sorting on several threads

## Problem

With [parallel readahead](parallel-readahead.md), one thread still filtered, joined and aggregated
every row. Large queries took 2.2x to 3.5x the time of PostgreSQL's parallel plans. One RocksDB
iterator needs about 290 ns per row, so six threads cannot count 1,300,000 rows in less than 63 ms.
PostgreSQL took 59 ms: parallelism alone can at best approach it.

## Design

The session reads 8,192 rows alone, so short queries pay nothing and the planner needs no statistics.
It then passes the scan to a worker. Every 1,024 rows, a worker that sees a free core starts another
with the upper half of its key range. The middle lies between the next key and the last existing one,
so both halves have rows for any key distribution. The readahead's extrapolated boundaries keep the
order of rows, but become serial at each gap between keys.

The session builds each join's hash table, and workers only probe it. A worker merges its groups into
the session's when they reach 1/64 of the work memory, so eight workers do not hold eight copies.

## Results

Milliseconds on 1,300,000 rows (100,000 for `numeric` and the secondary index), one node with a 512 MB
budget on an 8-core VM. The binaries alternated on the same data, with a restart each: median and range
of three runs. That VM was about half as fast as those of earlier entries, and unchanged code varied
by up to 2x. Each column includes the ones before it.

| Query | Before | Workers (chosen) | No copies | Borrowed operands, `LIKE` |
|---|---|---|---|---|
| `count(*)` | 163 (158-168) | 101 (93-107) | 113 (80-124) | 97 (93-126) |
| Filter and group | 314 (304-383) | 128 (115-157) | 140 (116-147) | 137 (135-154) |
| 100,000 groups | 581 (559-662) | 291 (227-495) | 280 (266-368) | 312 (293-371) |
| Sort with `LIMIT` | 289 (252-345) | 123 (109-172) | 131 (117-154) | 128 (119-164) |
| Join on a key | 796 (767-923) | 278 (259-397) | 313 (277-362) | 305 (303-374) |
| `numeric` arithmetic | 35 (31-40) | 12 (11-17) | 13 (11-14) | 14 (13-16) |
| Count with `LIKE '%abcd%'` | 2,300 (1,900-2,760) | 527 (447-647) | 533 (516-653) | 173 (173-204) |
| Filter without aggregation | 331 (245-373) | 300 (247-396) | 272 (261-275) | 271 (247-389) |
| Range of 5,000 rows | 4.9 (3.8-6.8) | 4.8 (3.4-7.4) | 3.8 (3.4-4.1) | 4.5 (3.5-4.7) |
| Secondary index range | 0.84 (0.83-1.07) | 0.82 (0.74-1.79) | 0.94 (0.73-2.27) | 0.80 (0.78-1.19) |

`LIKE` now finds the next candidate after `%` with `memchr`, which stays. The effect of workers on
concurrent commits was not measured; they have the readahead's core limits.

## Tried and dropped

The code is in the commit "Try scans without copies and borrowed operands".

- In the profile of `count(*)`, RocksDB's iterators took about 35%, copies into chunks and pages 17%,
  the block cache 16%, and reading and checksums 10%. Returning RocksDB's entries directly, bypassing a
  full range cache and `fill_cache = false` should therefore have saved a third. That was a wrong
  guess: added in this order, they gave 111, 116 and 113 ms against 101. The cause was not found. The
  5,000-row range may gain, but its runs overlap.
- Operands without reference counting, short values built in registers and a reused row buffer for
  secondary indexes gained nothing that this VM could show.
- Hashing 16 instead of 4 inner rows per index lookup took the join from 305 (303-374) to 277 (237-296).
  It would slow joins with few outer rows, which was not measured, so the value stays 4.

## What remains

Beyond the range cache, RocksDB's cost per row is the limit. Hash tables are built by one thread, and
a scan whose rows go straight to the client has no workers.

## Details of the implementation

After 8,192 rows, a forward scan below an aggregation or a sort moves to up to eight workers, within the core
limits of [readahead](parallel-readahead.md). Each filters, joins and aggregates its own key range, and
buffers up to 1/64 of the work memory. Building a hash table and the final sort use one thread.
`EXPLAIN ANALYZE` counts each worker as a loop.
