# Memory of queries

## Problem

Each statement could buffer 1 GiB, whatever the node's size and the number of sessions. `RETURNING`
rows and pending foreign key checks counted against that limit, so a large `INSERT ... SELECT` into a
table with a foreign key could fail.

## Decision

Operators charge one reservation per statement against the node's work memory. One reservation per
operator would not do: the budget ignores those under 64 KiB, and a `GROUP BY` with an ordered
aggregate has a sorter for each group.

The sorter packs each row into bytes once, and uses that form in memory and on disk. It compares an
8-byte key prefix first. Sorting 100,000 rows by a 64-byte key took 171 ms (143-227) before and 87 ms
(85-131) after; PostgreSQL takes 99 ms. All operators of a statement share one spill file, so that many
sorters cannot exhaust the file descriptors. Its space is freed only when they have all finished.
With `memory_budget = 64MB`, sorting 1,500,000 rows (600 MB with their keys) raised the node's peak
resident size from 30 MB to 61 MB.

## Spilling hash tables

At first, hash tables failed with 53200, on the wrong guess that an order database rarely runs such queries.
With a budget of 256 MB, a report failed at a million rows.

A full table now stays as it is, and only the rows that arrive later are partitioned. Writing the table out as
well, as a Grace join does, would need a stored form of every accumulator and a second method for a key whose rows
exceed the memory. Here each pass consumes one table's worth of rows, whatever the keys. The price is that a
probe row is written even if all its matches were in memory.

`DISTINCT` and ordered aggregates share one sorter per table instead of one per group. `IN` and a recursive
`UNION` need each answer at once, so their keys overflow into the temporary index of large transactions.

Seconds of CPU time for a million rows, measured as in [tombstones.md](tombstones.md), with `work_mem = 48MB`:

| | Full join | `GROUP BY` | `DISTINCT` | `count(DISTINCT)` | `EXCEPT` | `NOT IN` |
|---|---|---|---|---|---|---|
| Walshift | 2.8 | 1.8 | 1.1 | 1.5 | 1.5 | 5.3 |
| PostgreSQL 18 | 1.4 | 1.6 | 1.0 | 0.8 | 1.8 | 1.8 |

## Joins without statistics

An index join is right for 1,000 outer rows (1 ms, where PostgreSQL took 43 ms) and wrong for 200,000.
The planner has no row counts, so the join hashes four inner rows per lookup after the first 2,048, and
changes over when the table is complete. Together with the faster `numeric` sum, that took 200,000
outer rows from 314 ms (288-324) to 171 ms (164-230). PostgreSQL takes 68 ms. A third of the remainder
is cache misses in the hash table and its rows. Keeping short keys inside the slots did not change it.

## The values in aggregate states

Each state counted as 192 bytes, although `min`, `max` and the `numeric` sums keep a value of any length.
With a budget of 64 MB, two `GROUP BY` queries with `max` of long strings took a node to 1.1 GB. An accumulator now
reports the growth of its largest state, which also makes a worker merge its groups earlier.

## Correlated lookups

A correlated subquery without an index hashes its table, and at first abandoned a hash table that became too
large. An `EXISTS` over 60,000 rows then scanned the table for each row, and was cancelled after 91 s. Each
lookup needs its answer at once, so partitions do not apply. The excess rows now go to the temporary index,
like the keys of `DISTINCT`.
