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

Hash tables do not spill. Partitioning them would change the order of rows and complicate outer joins,
for queries that an order database rarely runs; they fail with 53200 instead.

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
