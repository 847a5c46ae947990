# Pausing bulk writes for sessions that fall behind

## Problem

Beside 20,000 transactions/s from 200 sessions, eight sessions that loaded 10,000 rows per transaction delayed orders by
seconds. The suspects were all stalls: dirty pages before a WAL sync, an ingestion's flush, a write stall of RocksDB. None
occurred. These are the seconds in the middle of single runs of `bench.bulk_load --rows 4000000 --rate 20000` on a quiet 32-core
VM with four nodes and one disk, with the commit phases' means:

| Load | Commits/s | Sync, ms | Quorum | Apply | Disk, MB/s | Idle CPU | Slowest order |
|---|---|---|---|---|---|---|---|
| One `COPY`, before its commit | 20,000 | 0.6 | 0.3 | 0.2 | 160 | 79% | 8 ms |
| One `COPY`, committing | 20,000 | 1.6-2.0 | 0.9-1.2 | 0.5-0.8 | 740-860 | 63-69% | 32 ms |
| Four, committing | 20,000 | 3.9-5.0 | 1.2-1.5 | 0.9-1.0 | 1,570-1,900 | 56-62% | 101 ms |
| 10,000 rows per transaction | 13,000-17,000 | 4.3-6.1 | 2.0-2.6 | 4.0-5.3 | 730-1,040 | 59-67% | 1,540 ms |
| The same with an index | 11,000-14,000 | 3.0-6.2 | 1.6-2.7 | 7.2-8.4 | 680-1,220 | 54-68% | 2,885 ms |
| That on tmpfs | 15,000-20,000 | 0.8-1.2 | 1.5-2.5 | 5.8-8.3 | 0 | 51-63% | 858 ms |

The page cache's dirty size hardly moved, and the server answered each order within about 170 ms. [Admission](replay-admission.md)
bounded the wait of one commit by one batch, as designed, but admitted the next batch at once. So *every* commit waited
10-15 ms, and 200 sessions then complete 13,000-20,000 a second. The seconds were a queue in the client.

## Options

| Option | Verdict |
|---|---|
| A limit on the commit latency | Not built. 10 ms are too much for these 200 sessions and harmless for 2,400, and a distant quorum takes longer without any load. |
| A fixed rate or share for bulk writes | Not built. It slows loads that disturb nobody, and a rate fits only one machine. |
| Chunks for transactions below the spill threshold | Not built. Each would need a spill file and four more records, and four chunked loads also came near the limit. |
| **Pause while the short transactions' sessions spend most of their time in commits** | Chosen. That fraction does not depend on the machine or the pool's size, and stays high until the client's queue is empty. |

A client without think time always has a high fraction, so the pauses need a bound. The first version shared the time equally.
One run each, on a slower VM than above; the cells are MB/s and the slowest order in ms:

| Pause above | 10,000 rows | With an index | Four `COPY`s | One |
|---|---|---|---|---|
| 0.7 | 101; 86 | 62; 1,893 | 91; 950 | |
| 0.6 (with 2-5% CPU steal) | 67; 307 | 48; 1,515 | 85; 117 | 57; 27 |
| **0.5** | 73; 57 | 54; 180 | 95; 117 | 67; 63 |

The first guess, 0.6, came from a queueing estimate. It probably ends a pause too early, because sessions that catch up also wait
for a thread. Half of the time left no margin, so bulk writes now keep only a third. They weigh as much as 16 sessions, since
otherwise one script that inserts in a loop would triple the time of every large commit.

A transaction under 1,024 keys is not paused. It can belong to the same sessions as the short ones, and they would all end up
waiting for the pause.

With the pauses at 0.6, 8 and 16 chunks in flight instead of 4 gave one `COPY` 65 and 74 MB/s, but four of them a slowest order of
156 and 300 ms. The window stays at 4.

## One real stall

In the 950 ms above, commits waited for replay while the CPU and the disk were mostly idle. The code has one such wait: replay
stopped at two table files more than a load waits for. Equal loads fill their files at the same moment, after each has passed
its check, and a load's first file waits for a flush. The limit for replay is now one of bytes, the same as before for
full files. The cause was inferred from the phases, and only the wait itself was reproduced, in `file_ingester_test`.

## Result

The final rule, with the [throttle of background work](background-throttle.md), on a third VM. All rows and index entries were checked.
The runs are in [the manual](../docs/benchmarks.md#loads): the slowest order took 41-167 ms in eight loads, and 19-132 ms in six index builds.

| 10,000 rows per transaction, with an index | MB/s | Orders/s | Median, ms | Slowest order, ms |
|---|---|---|---|---|
| The same binary without pauses, one run | 74 | 14,039 | 1,063 | 3,687 |
| With pauses, three runs | 59, 63, 60 | 20,006-20,058 | 14 | 97, 68, 151 |

With a primary on six cores at 85% of its peak, the pauses alone did not help (maxima of 174-750 ms against 108-335 ms). That
case needs the throttle. The cost for a load beside clients without think time was not measured; the weights bound it.

## What remains

Four `COPY`s make the disk write over 1 GB/s, a sync then takes 4-5 ms, and the slowest order 80-170 ms. Compactions and the discards
of deleted files do the same beside an index build, and no pause of the bulk writer affects those. With four nodes on one disk, the
margin to 200 ms is small. Random keys, with or without small transactions, were not measured with the pauses.
