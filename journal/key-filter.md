# Proving that a new key is absent

## Problem

Each insert reads its key to check uniqueness. RocksDB answers by searching the memtable and probing a
partitioned filter per level, each behind a block cache lookup: about 10 us of cache misses. In profiles
of the primary's sessions, `Get` was 46% with three inserts per transaction into one ascending range per
session, and 28% with two random UUIDs. The floor is one cache miss per key.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Remember the highest key of each table | Useless for several ranges, and for ids that commit out of order |
| Remember empty gaps, which the writer shrinks | An ordered update per written key, and nothing for random keys |
| One Bloom filter of the whole store | 2 TB would need 16 GB, and a scan of everything after each start |
| Unpartitioned RocksDB filters | Still a probe per level and the memtable; a miss loads hundreds of KiB |
| Per table, a Bloom filter that is complete for a set of ranges (0309317) | Chosen |

The writer adds every key that it puts to the table's filter without looking at the ranges, so a range
never changes once it is scanned, however many keys arrive in it. One mechanism covers both cases: for
ascending keys the ranges are the gaps, and for random keys the one range is the table.

Scans are paid for by failed lookups, so they at most double what those cost. A gap is scanned after 8,
and beyond 128 gaps only while gaps have saved lookups; random keys in a huge table therefore stop causing
seeks. A table is scanned after one failed lookup per 2 to 4 KiB, if it is at most twice the memory budget.
Standbys look up no absent keys and build nothing. It replaced `KeyGap`, which served one transaction.

The writer adds keys *after* RocksDB's write. Before it, a filter that is registered between the two steps
could be scanned at a snapshot without the batch, and would lack its keys for good.

## Result

A 32-core VM ran four clusters at once, each with its pgbench (400 sessions, unthrottled) on 8 cores, with a
budget of 512 MB. CPU time of the primary's sessions per transaction over 6 s, in us, in three runs with
rotated cores. The tables were not checked.

| Load | Before | After |
|---|---|---|
| Mix | 94, 97, 92 | 84, 99, 88 |
| Three ascending inserts and an update | 80, 92, 85 | 57, 71, 65 |
| Two UUID inserts and an update | 75, 85, 75 | 57, 50, 51 |

## Limits

- A new primary starts without filters, and needs about 8 lookups per ascending range.
- Random keys in a table above twice the budget still go to RocksDB.
- All lookups share one reader-writer lock. It has not been sharded, because it replaces a `Get`.
