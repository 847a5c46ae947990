# Index builds and rewrites from sorted files

`CREATE INDEX CONCURRENTLY` locked each row and committed every 512, on one thread: 60,000 rows/s, or 37 hours for
8 billion rows, and a failover lost the work. A plain build and a rewrite spilled every key, and then wrote it through
the memtable.

All figures are from eight cores of a 32-core VM whose load average was 90-160. CPU times of the same work varied by a
factor of two between runs, so small differences mean nothing.

## Entries in the WAL, or a build on each node

Only the first design was built. The second is estimated from its measured parts (4 million rows, four nodes):

| | Entries in the WAL | A build on each node |
|---|---|---|
| CPU of a standby, integer key; random text | 1.4-1.6 s; 2.8-3.1 s | The primary's: 3.7-7.7 s; 6.8 s |
| A standby reads | The WAL | The whole table, 235 bytes per row, which displaces its cache |
| WAL per row | 5 bytes; 24 bytes (PostgreSQL: 6.3; 37) | None |
| Temporary files | On the primary | On each node |
| The index is valid | At one LSN everywhere | At another time on each node |

Shared key prefixes make the WAL 2-10% of what a scan reads, and 2 million rows/s are 10-48 MB/s. A build on each node
would also need a snapshot that survives restarts, and a state per node in backups, archives, reseeds and elections.
Shipping finished table files was rejected too: a record of several MB delays every commit behind it, and would put
RocksDB's format into the WAL.

## Writers

An ingested file hides older versions of its keys, so it would revive the entries that writers have removed since the
snapshot. RocksDB's `ingest_behind` needs universal compaction. And if the memtable has a key in a file's range, the
ingestion flushes it and stops all writes. So writers leave the index alone while it loads, and log each entry that they
add or remove in a second storage.

The merge never replays that log. For each logged entry it locks the row, and makes the index agree with the row's
current value. So order does not matter, a step can be repeated, and the snapshot may be any later one than the start of
the log, which is what lets a new primary continue. During the merge a unique key can point to a row that no longer has
it. `OutdatedKeyResolver`, written for the keys of 0.1.0, already handled that.

## Progress and crashes

Progress is the last loaded key of the index, which replay stores. A new primary scans the table again. Saving ranges of
the *table* would spare that scan, but their files would overlap, be rewritten by compactions, and need one more pass
for duplicates.

The first draft had a hole: if a block ended with the first of two equal keys and the primary failed before it saw the
second, its successor would skip both. A key now enters the WAL only after the next one has been compared with it. No
test places a kill there.

Files are written in the background, so the store's applied LSN can pass entries that are in no file. `Store::flush`
waits for them, so a checkpoint cannot, and redo adds the entries of an incomplete load again. Deriving the progress
from the last key in the store was dropped, because ranges from peers can leave holes. For the same reason a node
refuses to send the keys of an incomplete load to a peer.

With the merge's removals and the redo both disabled, all four seeds of the random test and the test of redo failed. With
them, 36 seeds passed.

## Where the time goes

| 4 million rows, four nodes | Scan and sort | Merge, log and write files | Total | PostgreSQL 18 |
|---|---|---|---|---|
| Integer key | 0.6-2.2 s | 1.2-1.8 s | 2.1-3.5 s | 2.0-2.2 s |
| Unique text | 0.9-1.3 s | 2.9-3.8 s | 4.3-5.0 s | 2.8-3.1 s |
| Timestamp | 0.7-0.8 s | 1.6-2.2 s | 2.6-3.1 s | 1.6-1.7 s |

The targets, 2 million rows/s and ahead of PostgreSQL, are missed here. An earlier run under less load took 2.3, 2.5 and
1.9 s against 1.9, 3.8 and 1.6 s. The builds are bound by the CPU: the four nodes together used 10-32 s of it on eight
cores, so the limit is 1.3-4 s. Each node pays about 0.4-0.8 µs per entry for RocksDB's file writer, where a PostgreSQL
standby copies pages. Separate machines and 32 free cores have not been measured.

| One node, 1.5 million rows | Before | After |
|---|---|---|
| Concurrent build, integer key | 23.5 s | 0.9 s; 2.4 s with one thread |
| Rewrite | 6.1 s; 529 MB flushed and compacted | 3.5 s; 282 MB compacted |
| A wider `numeric` and a change between the timestamp types | 8.0 s | 0.01 s |

- The first build after a load had one thread, because the write rate was averaged since its last use. It is now
  sampled anew.
- A file of 16 MiB has 4 million narrow entries, and one thread wrote it after the merge had ended. Files now grow with
  the load, and the last is divided. The noise hid the gain, and that of prefetching the sorted entries (a tenth of the
  samples).
- Three of four builds caused no compaction. The fourth and the rewrite were compacted once, probably because a small
  file of the last level spanned their key range, which puts ingested files into a higher level.
- Beside 10,000 orders/s the cores were saturated, and the scan had one thread in the background class: 14-17 s. The
  merge took another 5-7 s, because the orders change the indexed column. The slowest order took 152 and 458 ms in two
  runs, against 62 and 154 ms before the build. Its cause was not found.

## Type changes

The first version rebuilt an expression index, and validated a check, only if the column's type OID changed. That was
wrong: `ALTER COLUMN ... TYPE text` also sets the collation, on which `upper`, `lower`, `ILIKE` and regular expressions
depend. The index kept its old keys, so lookups missed rows and duplicates passed. A new collation now counts too.

## Ingestion after a full disk

A random fault history aborted a node in `IngestExternalFile` (`number > 0`), one second after a flush had failed with
`ENOSPC`. It recurred several times in 15 repetitions of that fault beside index builds. RocksDB 7.8 apparently still counts as stopped
after its recovery, with no error to return, and so reserves no file number. A store that has had a background error therefore
writes a load's entries through the memtable until it is reopened.

## Beside writers

The merge of the log waited for a commit every 512 entries. It now runs in up to 16 transactions. They skip locked rows,
because deadlock detection cannot know that the session waits for them, and the session merges what they leave. The scan
had chosen its threads once, and with one thread it ran as a background session. It now takes and returns permits every
4,096 rows, and both the scan and the final merge have threads of their own.

With 8 million rows on a quiet 32-core VM, beside 20,000 transactions/s that change the key, the merge took 1.9 s before
(one run) and 0.25-1.1 s after (three), and the build went from 1.06 to 1.4-2.2 million rows/s. The scan, with four threads,
is now half of the time. In three of six builds the orders fell behind by 0.6-2.4 s, against 19 ms in the one run before. The
cause was not found. Two were in a run with CPU steal. The third's run also had a stall of 0.8 s without any build.

Eight later builds on such VMs had slowest orders of 19-183 ms, and four more, with an earlier form of the [pauses](bulk-pacing.md), 22-137 ms.
In the two slow ones that were sampled, syncs took 5 ms while the disk wrote 1.2-1.4 GB/s, far more than the build's own files, and
discarded 1-2 GB a second. That points to compactions of all four nodes at once. The delay of 2.4 s did not recur, and its cause remains unknown.

## What stands in the way of 2 million rows/s

The [last six builds](../docs/benchmarks.md#index-builds) reached 1.5-2.1 million rows/s. Two earlier ones spent 2.2-2.5 s in the scan, 1.2-1.5 s in
merging and logging the entries, and 0.3 s in merging the writers' log. The phases do not overlap. The primary's build threads used 12-13 s of CPU
time in 4 s, while 30-65% of the cores were idle, so the limit is about 1 s, or 8 million rows/s. The scan takes few threads beside writers, and
the final merge has one. A faster build would make the shared disk busier, and so was not tried.
