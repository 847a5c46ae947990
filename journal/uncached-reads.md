# Point reads from the disk

## Problem

With data ten times its memory, the primary needed 141 µs per transaction, against 53 with cached rows. A read that
missed the page cache started the disk read with `RWF_NOWAIT`, yielded, repeated the lookup, and otherwise repeated it a
third time on the I/O pool.

## The kernel's cost

A throwaway program read 4,000 bytes at random offsets of 1 GB, in a control group of 50 MB on virtio-blk. One run of 1.5 s each:

| Read | Page cache, µs of CPU time | `O_DIRECT` |
|---|---|---|
| Blocking `pread` | 41 | 34 |
| io_uring, 64 active, submitted 1, 4 or 16 at a time | 16.6, 17.2, 15.1 | 6.8, 5.7, 6.2 |
| The same with a kernel polling thread | | 13.2 |

So sleeping costs most, then the page cache, and the size of a submission hardly matters.

## Design

- **A lookup fails at its first missing block, and is repeated with that block.** A coroutine cannot wait inside `Get`:
  RocksDB marks a per-thread reference to its version as in use, and asserts that no second lookup finds it so.
- **One thread owns a ring.** Sessions queue their reads, and it submits and completes them every 200 µs, or when all
  have finished. Submitting from the session threads would save its wakeups, but reclaim or a full disk queue would then
  block them, and completions would interrupt them. That was not built.
- **A first read is direct, and a second is cached,** while the table files exceed the memory. `RWF_NOWAIT` cannot test
  for a cached page, because it starts the read, so `cachestat` does. The list of recent reads alone would not do: it
  forgets hot index blocks, and does not know the cached output of compactions.
- **A filter that every key matches is not loaded.** `optimize_filters_for_hits` would remove the last level's filters,
  and with them the cheap uniqueness checks of random keys. Each file instead counts its consecutive matches.
- **Indexes share key prefixes and are not compressed.** Decompressing their partitions was Zstandard's work for each
  miss.

## Results

One node had 8 cores of a quiet 32-core VM, 36 million parcels (about 5.5 GB), a control group of 600 MB and a budget of
150 MB. 1,200 sessions ran the reserved mix through a gateway, for 4 s after 4 s from an empty page cache. The load
generator checked each response, but the tables were not checked. CPU time is the node's, without compactions and
statistics. Three rounds ran the variants in this order.

| Per transaction | 1,000/s | CPU time, µs | Calls of `read` | Disk reads | KB read | Context switches |
|---|---|---|---|---|---|---|
| 4403c5f0 | 62, 46, 45 | 118, 153, 151 | 2.4-2.8 | 0.57-0.58 | 3.4-3.6 | 0.23-0.32 |
| All changes, on the same files | 66, 49, 55 | 107, 137, 126 | 0.9-1.1 | 0.59-0.61 | 1.6-1.7 | 0.21-0.32 |
| **All changes, with new indexes** | 62, 54, 61 | 111, 124, 118 | 0.6-1.3 | 0.59-0.65 | 1.6-1.8 | 0.20-0.32 |
| But loading every filter | 62, 53, 58 | 111, 136, 125 | 1.3-1.9 | 0.59-0.64 | 1.6-1.8 | 0.22-0.35 |
| But without direct reads | 42, 47, 44 | 162, 153, 151 | 1.6-2.2 | 0.60-0.68 | 3.6-4.0 | 0.52-0.62 |
| And `yield_to_batch` around each lookup | 68, 56, 59 | 100, 126, 120 | 0.8-1.4 | 0.59-0.63 | 1.6-1.8 | 0.18-0.32 |
| And `HyperClockCache` | 50, 54, 58 | 136, 131, 123 | 1.0-1.4 | 0.59-0.62 | 1.6-1.7 | 0.24-0.31 |
| And twice the block cache | 53, 48, 55 | 135, 142, 131 | 0.5-1.0 | 0.60-0.65 | 1.7-1.8 | 0.31-0.33 |
| And whole lookups on up to four reader threads | 59, 49, 47 | 107, 126, 133 | 0.8-1.4 | 0.59-0.66 | 1.6-1.9 | 0.35-0.50 |
| And always waiting the whole 200 µs | 46, 51, 55 | 151, 141, 124 | 0.9-1.4 | 0.61-0.65 | 1.7-1.9 | 0.32-0.35 |

The gain is 6-22% of the CPU time. Every run adds patches and files to its store, and the new store had eight runs per
round against two, so differences under 10% show nothing. 0.6 of the transactions read a parcel, so each takes about one
disk read. The newer build also keeps session threads off each other's cores (89a8fcc), and purges the allocator only
after the process has grown, which took that thread from 1.6-2.8 µs to 1.4-1.9. The last five variants are in the commit
"Try variants of the uncached read", and were not kept.

Without direct reads, the new path had twice the context switches of the old one and no gain. So a read through the page
cache again yields once before it goes to the ring, and no read is direct where io_uring is refused. That change was not
timed.

**The reference setup showed no gain.** With 70 million parcels in 1.2 GB, the old indexes and unchecked tables, 8845d7e
reached 37,400/s at 169 µs, and b99f279 30,100 and 33,000 at 199 and 184 µs. Each run had another primary, and the later
ones had half a core stolen and compactions running. In profiles, the system calls fell from 12% of the primary to 6%,
but `Get` rose from 23% to 27%.

**Wrong guesses.** We expected io_uring alone to gain most. But the old path rarely slept on a saturated node, because
its yield outlasted the read, so the gain comes from bypassing the page cache. And we blamed the instruction cache for
the slow lookups, but a thread that does nothing else is no faster. A larger block cache saves calls and no time, so the
caches keep their shares of the budget.

## What stands in the way

With the lookups on their own threads, the sessions needed 49-55 µs per transaction and the lookups 49-66. So the read
path is still half of that node, and a third of the reference primary. In local profiles a fifth of it is filters, a
fifth the rest of `Get`, a sixth decompression, a sixth the reader thread, and a tenth each the index and the data
block. Debian's RocksDB has assertions, and all but the last block is done twice. Instructions were not counted.

- **A reader of our own for RocksDB's files** could wait inside the lookup and probe all filters at once. It needs its
  own view of the levels, which RocksDB lists only under the mutex that each snapshot takes, and its own copies of the
  block, filter and hash formats. It was not built.
- **Patches** put a row into several levels. Those levels are small, and stayed in the page cache in these runs of about
  ten million transactions in all. After hours they may not. Writing whole rows on the primary would save that read, for
  nine times the bytes of an update.
- **Scans,** including short ones of an index, still use the I/O pool and the page cache.
- **Standbys** read only to stay warm and for compactions, so their path is unchanged. They were not measured in a
  control group.
