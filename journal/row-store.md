# Reading and flushing the row store

## The read under the row lock

**Problem.** A writer reads its row while it holds the row lock. In the first version, the event
loops and the I/O pool used 43 of 68 us of CPU per transaction, and the profile of the loops was led by
RocksDB's `Get`. A block cache miss ran the lookup twice, the second time on the I/O pool.

**Method.** A throwaway driver on the `Transaction` interface, without SQL or replication: 200
coroutines on 2 loops, 600,000 transactions (a third orders, the rest parcel scans), 1,000,000 parcels,
cold caches, `-O1`. One run each, on an 8-core VM with a load average near 20, so the rates show
only the direction.

| Variant | Loops and I/O pool, us | All threads, us | Commits/s |
|---|---|---|---|
| Block cache only, then the I/O pool | 42.7 | 67.8 | 11,900 |
| `RWF_NOWAIT` reads of the page cache on the loop | 29.9 | 52.3 | 15,400 |
| Cache of newest row versions | 33.7 | 57.9 | 31,400 |
| Both (chosen) | 23.8 | 47.7 | 43,300 |

The row cache raises the rate more than it saves CPU, probably because it shortens the time for which
the busiest row is locked. RocksDB's own row cache was not tried: it is keyed by file, so it saves
neither the memtable search nor the folding of merge operands.

**On a cluster.** Four nodes and pgbench (800 sessions, 4 threads, no consumer) on one 32-core VM,
release builds, 1,000,000 parcels, 8 s per run including connecting, tables checked. Each pair ran
alternately, three times; the figures are thousands of commits/s, in the order of the runs.

| Change | Mix before | Mix after | Scan before | Scan after |
|---|---|---|---|---|
| `RWF_NOWAIT` reads (2853dfe) | 38.8, 38.5, 33.6 | 50.1, 51.4, 50.0 | 104, 102, 101 | 89, 103, 105 |
| Row cache on top of that (d2190de) | 22.9, 46.4, 44.7 | 55.9, 44.5, 49.2 | 58, 81, 102 | 100, 101, 99 |

`RWF_NOWAIT` gains 30% on the mix. The row cache shows no gain beyond the noise: its "before" runs
waited longer for the host's CPUs (17-66 s against 1-10 s), and the same commit reached 50 in the
first pair. Neither change moves the scan, whose limit near 100,000/s is elsewhere.

A standby applies an update as a merge operand, without a read. So that a busy row does not collect
thousands of operands, an approximate counter rewrites a row whole after 8. That number is not tuned.
Flushes and compactions combine a row's operands. [Later measurements](store-write-path.md) compare
this with read-modify-write, and replace the row cache.

## A full disk

Both faults were reproduced with RocksDB 7.8 on a 64 MiB tmpfs.

- The node aborted in `WritableFileWriter`. The first guess was the table writer, and a file system
  wrapper that hides ENOSPC. The backtrace showed RocksDB's info logger, which is now replaced.
- After RocksDB had recovered from ENOSPC, later `Flush` calls returned OK at once, with the memtable
  still unwritten (persisted LSN 700, applied LSN 800), once even though that flush then failed.
  A checkpoint would have removed WAL that recovery needs. `Store::flush` now reads the applied LSN
  back from the table files before it returns.

## Scans that lost rows

Scans first read with `kBlockCacheTier` and moved to the I/O pool when the iterator reported
`Incomplete`. That assumption was wrong: RocksDB 7.8's merging iterator drops a child's status when it
seeks past a range tombstone or steps to the next file, so a scan after `DROP TABLE` returned too few
rows. The file layer now records the miss itself, and the whole chunk is read again.

The same defect hides checksum errors. Counting them by wrapping an internal RocksDB symbol at link
time (05826e2) was replaced by `ignore_range_deletions`, which avoids both faulty paths. That is safe
because only dropped storage ids are erased by range, and no later snapshot scans them.
