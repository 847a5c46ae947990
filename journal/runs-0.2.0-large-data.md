# Runs of 0.2.0 with large data

Commit d6003c6, with the clients and the check of the [drills](runs-0.2.0-drills.md).

## Data ten times the memory (T10)

67 million parcels, which grew from 15.8 to 17.0-17.9 GB per node. A control group limited each node to 1.5 GB
with its page cache, and each disk had 16,000 IOPS and 500 MiB/s. fdatasync took 0.17 ms and a round trip 4 ms.

One run of 30 minutes ([plot](large-data-0.2.0.svg)) committed 19,995 transactions/s of the reserved mix through
gateways, with 1,618 mode switches and no violation. It **missed** the limit of 200 ms in 16 of its minutes. The
median was 24 ms, p99.9 10.1 s and the maximum 10.6 s.

| Minutes | Primary | Its CPU steal per minute, % | Slowest transaction per minute, ms |
|---|---|---|---|
| 1-9 | 1 | 9; 10; 12; 13; 10; 9; 9; 7; 6 | 255; 280; 1,108; 2,398; 2,522; 2,447; 2,205; 813; 610 |
| 10-12 | 1 | 3; 3; 4 | 111; 121; 185 |
| 13-18, from a switchover | 3 | 1; 0; 0; 0; 0; 0 | 591 (before the transfer); 65; 72; 75; 91; 86 |
| 19-24, from a switchover | 1 | 4; 3; 3; 0; 0; 0 | 1,732; 898; 560; 109; 100; 141 |
| 25-27, from a switchover | 3 | 5; 14; 9 | 163; 6,385; 10,184 |
| 28-30, from a SIGKILL | 4 | 0; 0; 0 | 10,580 in two minutes, with the backlog of minute 27; 111 |

The election came 0.3 s after the SIGKILL, and the node's restart took about 3.9 s, against at most 2.5 s with
one million parcels.

**Disk reads** are at the minimum. Whichever node was the primary, its device served 11,650-13,000 reads/s, or 100
MiB/s, with compactions and the background scan. That is 0.60 per transaction and 1.00 per parcel update, of
which nearly all miss the caches. It wrote 18-29 MiB/s in 2,650-6,150 requests. A standby read about 500
times per second. No node stalled writes, and process memory peaked at 381 MiB.

**The miss follows CPU steal**, because there is no headroom. The primary's 8 cores were 62-76% busy, against
about 55% with cached data, and the peak below is hardly above the fixed rate. A profile at that peak had 24% idle
time, 55% in sessions and 10% in the tunnel. RocksDB's `Get` was 16%, and within it the partitioned filters 7%;
`preadv2` was 11%. The filters are the first thing to try. Nothing was changed.

| Peak with three consumers, `bench.scale --seconds 20`, totals checked | Commits/s |
|---|---|
| Walshift, reserved mix, 800 sessions | 20,105; 20,440; 21,722 |
| PostgreSQL 18, mix, 64 sessions | 2,407; 2,432; 2,581 |
| The same with 200 sessions, without consumers or a check | 2,946 |

The two do not fit one disk, so PostgreSQL ran on other VMs with the same limits, and the runs did not alternate.
It had 19.5 GB, `shared_buffers = 358MB`, `max_wal_size = 2GB` and `wal_compression = lz4`. Its cascading
standby fell behind during the load, and was removed before the retained WAL could fill a disk. Walshift's mix
without reservations was not run.

## A standby that missed 10 GB

One run on uncapped disks. `bench.catch_up`'s writers produced 10.1 GB of WAL, with 46 million inserted rows,
while one standby was down. It started under the reserved mix at 20,000/s with mode switches, and did not reseed.
It replayed 69 MB/s, which is 18 times the traffic's 3.9 MB/s. It accepted sessions after 143 s, and was 350 MB
behind at the last sample, after 147 s. The slowest order took 82 ms, against 41 ms before its start. The checker
passed, and all nodes had the same totals of the missed rows.
