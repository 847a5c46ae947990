# Replay on several threads

## Problem

A row with nine random keys took the replay thread 8-10 µs, and the target of 500,000 rows/s allows 2. The memtable tree
had 33% of the profile, mostly waits for memory; the sort and `memcmp` 22%; RocksDB's `WriteBatch` and its copy into the
memtable about 20%.

## Design

- **Group descent.** The memtable collects the sorted entries of a write, and 16 at a time descend the tree level by
  level, so that their cache misses overlap. A leaf that is not full is never replaced, so the leaf that was found stays
  valid.
- **Helpers insert while RocksDB copies.** Each 512 entries become a job, which owns the subtrees of height 2 that its
  keys fall into, except the first. Entries of that subtree, and those that might split a subtree's root, are left for
  the replay thread. It joins the jobs inside the insertion of the last entry, before RocksDB publishes the sequence
  number. So a batch is still one atomic write, and DDL and control records need no new barrier. The replay thread runs
  the jobs that no helper has begun.
- **The sort** compares 16-byte prefixes, and a large one is partitioned among the helpers.
- **The `WriteBatch` is encoded directly**, in the format of RocksDB's log records.

Batches under 2,048 keys wake no helper. Several concurrent RocksDB writes were rejected on paper: the memtable can switch between
them, and a flush would then store half a batch.

## Each change

`Store::write_batch` alone, with 1,000 rows per batch on eight cores, in ns per key. These cores ran at two speeds, 1.55 times apart,
depending on the host's other work; the table has runs at the slower one.

| | Whole write | Sort | Encoding | RocksDB and the tree |
|---|---|---|---|---|
| Before | 1,120-1,170 | | | |
| Group descent, prefix sort and direct encoding | 745-765 | 91-94 | 44-48 (125-130 without the last) | 477-491 |
| And three helpers | 523-536 | 59-69 | 45-47 | 317-319 |

One helper did as well as three at the slower speed (284 and 286 in an earlier build). Small batches gain too: one row takes 1,211
against 1,557-1,614, and ten 816-825 against 1,208-1,228. Ascending keys take 540 against 724.

## Whole nodes

`bench.apply` on 16 cores of a quiet 32-core VM, with another benchmark on the rest. Three alternating runs, with row
counts checked:

| | Before (42b13d7) | After (65d6e66) | And admission of 32,768 keys (d34e8bf, one run, reverted) |
|---|---|---|---|
| Replay thread, µs per row | 8.5-9.6 | 4.1-4.8, and 2.6-3.0 of helpers | 3.9-4.7 |
| 16 sessions inserting, rows/s | 63,000-73,000 | 89,000-103,000 | 163,000-197,000 |
| A standby catching up with a million rows, with its start | 104,000-132,000 | 171,000-247,000 | |

Beside inserting sessions the replay thread is 58% idle, because [admission](replay-admission.md) has room for one such
batch, and the next is then encoded and synced. Twice the limit raised the rate from 93,000-118,000 rows/s to the last
column's. Two of its three runs exceeded the timeout of a combined benchmark, and printed nothing.

It was a wrong guess that twice the keys at half the cost would delay orders as before. On a primary with four cores, beside 8,000
transactions/s and at a load average of 130, one run each:

| Batches | ebcbfb4: median; maximum, ms; rows/s | Faster replay, twice the limit |
|---|---|---|
| 8 sessions, 1,000 rows | 13; 54; 48,500 | 32; 156; 62,000 |
| 32 sessions, 2,000 rows, of which either limit admits one | 19; 72; 52,000 | 22; 111; 47,000 |

Another run of the second variant had maxima of 177 and 202 ms. Replay was a third busy, so orders probably waited for
the sync and the replication of the batches before them. I11 decides, and the limit stays. Whether a helper that loses
its core explains the second row was not determined. A limit that follows the measured time from admission to replay
could have both.

`gen_random_uuid` called OpenSSL for each value, under global locks. It now draws 4 KiB at a time. Sessions took 33 µs per row before,
on a loaded machine, and take 11-12 on the quiet one.

## What stands in the way

The target is **missed** by a factor of two to three.

- At the cores' faster speed, the replay thread still needs 385 ns per key, against 222. Of those, 212 are in
  `DB::Write`, which copies each entry on one thread, in a library that Debian builds with assertions. Decoding is only
  30, and sorting and encoding 80, so a pipeline of decoding and writing could reach about 400,000 rows/s. It was not
  built. Beyond that, the entries would have to bypass RocksDB's insertion, whose counts its flushes and size estimates
  use.
- Flushes take 4.3-7.5 µs per row, and compactions 7-24 µs once the table has two million rows. With the sessions,
  500,000 rows/s would need 15-24 cores. A flush's profile is RocksDB's own: LZ4 16%, and the tree's cursor 5%. So
  flushes were left as they are.

The replication thread took at most 0.3 µs per row here, and was not changed.

## Bypassing RocksDB's insertion

The keys of a batch differ, so they can share one sequence number. RocksDB now writes only the applied LSN, and the
memtable adds the batch's entries inside that insertion, after one `memcpy` into its arena. RocksDB's count of entries
is then too low. The memtable's iterator verifies its own count in place of RocksDB's flush, and size estimates sum the entries themselves. The
`WriteBatch` encoder is gone.

`bench.apply --catch-up --intervals 1 --seconds 4` on 16 cores of a quiet VM, in three alternating runs with checked row counts:

| | 4403c5f0 | With the bypass |
|---|---|---|
| Catch-up with the node's start, 1,000 rows/s | 206, 220, 224 | 282, 261, 288 |
| Its replay thread; helpers; flushes, µs per row | 3.7-3.9; 2.8-2.9; 3.4-3.7 | 2.9-3.1; 2.0-2.1; 3.5-3.8 |
| 16 sessions inserting, 1,000 rows/s | 89, 93, 86 | 117, 97, 106 |

The target is still **missed**. A flush now takes longer than replay, and one thread compacts level 0 at 7 µs per row or
more, so a pipeline of decoding and writing would raise only the rate of a short catch-up. It was not built.

## Do helpers delay orders?

Beside batch imports, the slowest order once took 177-208 ms, against 85-127 ms with ebcbfb4 (one run each, load average
145). The suspect was replay waiting for a helper that had lost its core. A testing build logged those waits, on a
primary with four reserved cores and one helper, beside 5,000 transactions/s. Three alternating runs, with checked
totals, on a disk that other work shared:

| | With the helper | Without |
|---|---|---|
| Median order beside 8 x 1,000 rows, ms | 13.9, 10.0, 12.3 | 12.7, 9.2, 11.6 |
| Beside 32 x 2,000 rows | 19.1, 15.4, 17.9 | 15.1, 13.9, 13.2 |
| Slowest order beside either | 119, 805, 486 | 155, 67, 502 |
| Slowest order without imports | 14, 501, 21 | 12, 869, 24 |
| Longest write of a batch; longest wait for the helper | 47, 29, 42; 9, 5, 7 | 37, 34, 35 |
| Imported rows, thousands | 582, 706, 582 | 633, 668, 622 |

The suspect does not explain the maxima, which also occur without a helper and without imports. On shared cores at a
load average of 170, the longest wait was 21 ms, of writes of up to 105. The cause of the maxima was not found. But the
helper raised all six medians and imported no more, so a node with fewer than eight cores now has none.
