# A cache of scanned key ranges

## Problem

RocksDB's `Next` was 53% of `count(*)`, and alone cost more than PostgreSQL's whole scan. It merges
levels, skips old versions and folds merge operands for every row, and Debian builds the library with
its assertions on. sysbench's `oltp_read_write`, which scans the rows that it updates, reached 0.75x
PostgreSQL.

## Design

Forward scans leave their entries in immutable 8 KiB pages, each complete for a key range. The store's
writer copies and changes the pages that a batch touches. A page records the oldest store state for
which it is exact, so an older snapshot reads that range from RocksDB. A scan may insert a page only if
a log of the last 1,024 written keys shows no write to its range since the scan's snapshot.

Dropping a page at each write would be simpler, but a range that is both scanned and updated would then
never stay. Copying has the opposite risk, a table that is scanned once and then only updated, so the
fifth write without a read drops the page. The log is kept only while scans miss. Neither alternative
was built, and neither number is tuned. The cache took half of the row cache's memory; the effect of
that on the order workload was not measured separately.

## Results

Milliseconds of elapsed time on 200,000 rows of 230 bytes, four nodes on an idle 8-core VM: the median
and range of three runs. The binaries ran one after the other. That VM's speed varies by up to 1.6x
between runs, so smaller differences mean little.

| Step | `count(*)` | Filter and group | Sort with `LIMIT` |
|---|---|---|---|
| Before (48440ce) | 101 (98-109) | 128 (122-144) | 123 (117-146) |
| Range cache (498ac63) | 43 (31-50) | 71 (39-74) | 34 (31-41) |
| Executor changes (5831fb6) | 44 (40-50) | 42 (41-69) | 55 (54-56) |
| Prefetching, fixed entry headers, decoding only the used columns | 14 (11-16) | 43 (42-45) | 36 (33-38) |
| PostgreSQL 18, default parallelism | 19 (17-19) | 36 (35-37) | 28 (25-30) |

The cache alone took sysbench from 1,520 to 2,321 transactions/s (64 sessions, one run each).

That reading a page from memory would be nearly free was a wrong guess: 47% of `count(*)` was the load
of each entry's first byte, whose address depends on the entry before it. The iterator now prefetches
the next page while it reads the current one.

Transparent huge pages (`MALLOC_CONF=thp:always`) changed these three by less than their noise, and
took pgbench's `simple-update` from 16,189 to 14,874 transactions/s. They stay off.

## Empty pages at the head of a queue

The writer kept a page whose rows were all deleted, and every scan of a queue's head hit it, so eviction spared it
too. After 800,000 jobs consumed in batches, `ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED` took 0.50-0.76 ms, mostly
in `find_pages`. A queue without a backlog did not show it, because it stays within one page.

When a write empties a page, the adjacent empty pages before it now become one. The statement takes 0.04-0.07 ms
(testing builds, three executions each, on a loaded machine). The pages that this write has emptied are left out:
a merged page has the newest of its parts' sequences, so every scan in progress would miss the whole range. The cost
is that a snapshot from before the previous merge misses that range as a whole. Dropping empty pages was not tried,
since the next scan would skip their deleted keys in RocksDB.
