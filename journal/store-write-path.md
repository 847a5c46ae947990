# The row store's cost in the main job

## Problem

Each node's replay spent 58% of its time in the memtable's skip list, and `Get` was 24% of the
primary's sessions ([profile](hot-row-handoff.md)). Replay runs on four nodes, and every commit waits
for the primary's.

**Roofline.** A mix transaction writes 1.9 keys, 1.3 of them at random. With two cache misses of about
150 ns per random key and 0.3 us of work per key, replay needs about 1 us per transaction, plus a
wakeup per batch. It took 22 us at 12,000/s. It now takes 10 us at that rate and 7 us at 22,000/s. In
a standby's profile, the tree is a fifth of that, the wakeup a tenth, and nothing else exceeds 4%.
Debian's RocksDB is built with assertions.

**Method.** Four nodes and pgbench on one 8-core VM, release builds, 1,000,000 newly loaded parcels,
`memory_budget = 2GB`, the mix at a fixed rate, 20 to 30 s per run, variants in turn. CPU is in percent
of a core, from `schedstat`. The tables of these runs were not checked. The host's other guests change
the speed from minute to minute, so figures compare only within a row.

## Replay

| Change | Rate | A standby's replay before | After | Kept |
|---|---|---|---|---|
| B+ tree memtable (b63ed6d) | 12,000/s | 26.3, 26.1, 25.0 | 16.4, 15.8, 15.8 | Yes |
| Ring-buffer row cache and no memtable bloom filter, not separated (ac8e404) | 12,000/s | 14.3, 14.3, 14.5 | 12.6, 12.5, 12.4 | Yes |
| Read-modify-write instead of merge operands (e51db6b) | 12,000/s | 12.6, 12.5, 12.4 | 25.5, 25.3, 25.2 | No |
| Standbys without consumers collect records for 2 ms (b106a03) | 15,000/s | 14.3, 14.6, 13.2 | 11.7, 12.4, 9.9 | No |
| Huge pages once a node is large (fe86fe8) | 15,000/s | 14.2, 14.2, 14.4 | 13.8, 14.5, 14.1 | No |

**The tree** keeps 16-byte key prefixes in its nodes and prefetches a whole node, so a level costs one
wait for memory, where the skip list had one per comparison. Median commit latency fell from 7.5, 6.5
and 30.8 ms to 3.6, 5.0 and 4.7 ms. It costs about 70 bytes per random entry against 11, and two
assumptions about classes that RocksDB's public headers omit (`memtable.cc`). A hash table that sorts
on demand was rejected on paper: the first scan would wait for the sort of a whole memtable.

The first version had a race that its concurrent test missed, because that test only counted rows.
During a split, a scan could return the right half of a leaf twice (fixed in ed6a76c).

**Read-modify-write** doubles a standby's replay even with all data in memory. With data on disk, the
single replay thread would also wait for every read. It saved the primary a little: 17-19% against
19% for replay, and 137-147% against 142-150% for sessions.

**Larger batches** saved 3% of a core per standby, which did not show in the servers' total (380, 386
and 367 against 383, 373 and 354), and made standby reads 2 ms staler.

**Huge pages** looked like a gain of 7% of all servers' CPU with `MALLOC_CONF=thp:always` and one event
loop per core (372 and 369 against 347 and 343). An idle node cannot afford them, so the trial enabled
them above 64 MiB. With the shared scheduler, that version's peak was 23,200, 21,700 and 23,000
commits/s against 22,400, 25,700 and 22,200.

Parallel apply and a write-back layer were not built: at peak the replay thread is 19% busy.

## The row cache

The first cache, two generations of hash maps, served only reads under a row lock, and its lookups
were 6% of replay. The replacement is a ring buffer with a fixed index. Each entry has the sequence
number from which it is valid, so snapshots use it too.

| Load | Without a cache | With it |
|---|---|---|
| Mix at 12,000/s from a cold start: all servers' CPU | 353, 357, 359 | 360, 362, 365 |
| One node, warm, scan: thousands of commits/s | 79, 61, 62 | 83, 82, 60 |
| One node, warm, pipelined reads by key: thousands/s | 218, 215, 328 | 867, 772, 694 |

It stays for the reads. For the mix it still shows no gain.

## The tail

A probe wrote 1 KiB and synced in a loop, while another thread wrote or deleted 200 MiB, twice each:

| Background work | Longest sync, ms |
|---|---|
| None | 3.0 |
| Writing at 1.2 GB/s, waiting for each MiB's writeback | 1.6, 1.5 |
| The same at 50 MiB/s | 2.9, 1.4 |
| Deleting the file, on ext4 with `discard` (eight times) | 22 to 37 |

So `strict_bytes_per_sync` is enough for this disk, and obsolete files now shrink in steps of 4 MiB.
The effect of those steps on commits was not measured separately.

What remained was the CPU burst of four nodes that compact at once. The pacer holds background writes
at 24 MiB/s and doubles that while the store is behind. In one 100 s run each at 20,000/s, close to
that machine's peak, the slowest commit after the first 9 s took 141 ms with it and 1,304 ms without.

The pacer first used RocksDB's `GenericRateLimiter`, which lost a wakeup and stopped all flushes on 3
of 1,000 nodes (replaced in 8a7f711). A lower CPU priority for compactions was not tried: they hold
the mutex that each published snapshot needs.

Wrong guess: latencies of a second in these runs were first blamed on `strict_bytes_per_sync`. They
were the same without it, and all in the first seconds, while pgbench prepares its statements.

## Data ten times the memory

Four machines, 67,000,000 parcels, 1.5 GB of memory ([method](runs-0.1.0-large-data.md#method)); the mix at
peak without consumers, 30 s per run, unchecked. Almost every parcel update reads the disk.

| Variant | Commits/s |
|---|---|
| The I/O pool wakes a thread under its mutex | 12,100 |
| It wakes the most recent thread, after releasing the mutex | 14,300 |
| Also yield and retry before using the pool (faf38af) | 17,200; 18,600; 13,500 under `perf` |

A read with `RWF_NOWAIT` fails, but starts the disk read. On a busy node the block has arrived when the
coroutine runs again, and the pool's CPU fell from 85% of a core to under 1%.

Reads by key are still 27% of the primary: 13% in the kernel, and most of the rest in filter probes,
one per level. Not tried: remembering the empty range above an ascending key, which would save the
probes of each insert; and resuming a lookup instead of repeating it.

The first load wrote 7.2 times its size, WAL included, because each compaction of four 12 MB files
rewrote a 256 MB level. That level now follows the memtable's size; a later load, with 16 MB
memtables, wrote 5.7 times its size.
