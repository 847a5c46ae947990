# Runs of 0.1.0 with large data

These are the individual runs of release 0.1.0. [Performance](../docs/performance.md) has the current
figures and the method, and defines T1 to T9.

## Data ten times the memory (T10)

Peaks are in commits/s with three consumers, one figure per run.

| | Walshift, 4 nodes | PostgreSQL, 4 nodes | Walshift, 1 node | PostgreSQL, 1 node |
|---|---|---|---|---|
| Parcels | 67 million | 67 million | 90 million | 67 million |
| Data / memory, GB | 16.2 / 1.5 | 19.2 / 1.5 | 21.5 / 2.1 | 19.9 / 2.1 |
| Peak, skewed keys | 17,854; 16,719; 15,744 | 4,968; 5,485; 5,351 | 28,145; 26,843; 25,800 | 9,263; 9,881; 9,464 |
| Peak, uniform keys | 15,936 | 5,904 | 24,339 | 9,159 |
| 20,000/s, a mode switch every second | **Not held**: 17,094/s | | Held in three runs: p99.9 61 to 65 ms, maximum 96 ms | |

The peak is 3.1 and 2.8 times PostgreSQL's. On four nodes, the primary's machine ran out of CPU, which
it shared with pgbench and the network tunnel. The 15-minute run above had a p99.9 of 26 ms and a
maximum of 71 ms. The single node's 90 million parcels are what its 24 GiB of free disk allowed.

## Three data sizes

Four nodes with 1.5 GB of memory each. A range covers three runs; the other figures are single runs.

| Parcels | 0.67 million, 0.16 GB | 6.7 million, 1.6 GB | 67 million, 16 GB |
|---|---|---|---|
| CPU stolen by the host | 0-7% | 0-11% | 7-17% |
| Peak, skewed; uniform, commits/s | 36,816; 29,760 | 26,101; 21,881 | 15,106; 15,545 |
| At 20,000/s, skewed: p99.9; maximum, ms | 39; 146 | 90; 116 | Not held: 17,596/s |
| At 10,000/s, skewed: p50; p99.9; maximum, ms | 4.2; 33; 79 | 5.3; 41; 75 | 10.9; 82; 219 |
| At 10,000/s, uniform: p50; p99.9; maximum, ms | 3.6; 22; 55 | 5.3; 42; 94 | 12.4; 99; 217 |
| Slot creation: p50; maximum, ms | 15; 28 | 16; 26 | 23; 54 |
| Checkpoint, ms | 43-280 | 54-60 | 84-165 |
| From `SIGKILL` of the primary to the next commit, ms | 279-317 | 290-373 | 344-399 |
| Switchover, after the traffic has stopped, ms | 42-50 | 49-57 | 61-76 |
| Crash recovery with an empty page cache, s | 0.7-0.8 | 1.0-1.3 | 1.3-2.2 |
| Process memory with 800 sessions, MiB | 167-222 | 185-225 | 185-242 |
| Open files | 19-21 | 62-63 | 472-475 |

The rows from slot creation on were measured at 10,000/s. At that rate, the 16 GB cluster of the T10
table had maximums of 106 ms (skewed) and 80 ms (uniform), and created slots in 14 ms. Crash recovery
includes the command that empties the page cache.

## Reseeding

An emptied standby copied 15.9 GB from another standby in 88 s, or 172 MiB/s, in one run. A plain TCP
connection between the two reached 167 MiB/s. Meanwhile the mix ran at 10,000/s, and its slowest
commit took 89 ms. This run used the reseed code of commit a34458b and plain pgbench.

## Method

`bench.scale` loads and measures running nodes, from the primary's machine:

```sh
python3 -m bench.scale --dsn "$PRIMARY" --dsn "$STANDBY2" --dsn "$STANDBY3" --dsn "$STANDBY4" \
  --parcels 67000000 --seconds 40 --measure peak uniform-peak latency
```

| Subject | Conditions |
|---|---|
| Machines | AMD EPYC VMs, whose speeds differ by up to a factor of two: 8 cores for the primary and the clients, 4 for each standby. PostgreSQL had its own VMs, so runs did not alternate. |
| Disk and network | `fdatasync` 0.2 ms and a direct 4 KiB read 0.08 ms; the host may cache the virtual disk. Traffic between machines passes through a tunnel in user space. |
| Memory | A control group limits the server and its page cache. `memory_budget` and `shared_buffers` are a quarter of it. |
| Rows | A parcel has 192 characters of MD5 digests, which LZ4 does not shrink: 235 bytes on disk. |
| Walshift | 800 sessions, TLS between nodes. The T10 table is commit 06d2988, 40 s per run; the other tables are 9ba2936, 20 s per run. The first 8 to 10 s come on top and are excluded. |
| PostgreSQL 18 | 64 sessions, `ANY 1`, `wal_level = logical`, and `max_wal_size = 2GB`, since 4GB filled the standbys' disks. Four nodes used `wal_compression = zstd`; they reached 5,362/s without it, and 4,719/s with 200 sessions. |
| Checks | Every node's totals of scans, orders and reserved stock must match the acknowledged commits, and so must the number of changes in one stream of each peak. Single rows are not compared. A recovery conflict cancelled the totals of PostgreSQL's four-node column. |

## Large transactions

`python3 -m bench.large_transactions --dsn ... --dsn ...` begins each statement in lean mode beside
1,000 transactions/s of the order mix, creates a slot, commits, and checks every node's totals and
that a throttled consumer gets each row once, in one transaction. The figures are from one run on
four 4-core VMs with `memory_budget = 1GB` and the clients on the primary's VM (CPU steal: median 1%,
at most 13%).

| 10 million rows | Statement | Slot creation | `COMMIT` | Orders: p50 | p99 | Slowest |
|---|---|---|---|---|---|---|
| `UPDATE` | 116 s | 0.01 s | 41 s | 4 ms | 17 ms | 62 ms |
| `DELETE` | 114 s | 0.01 s | 41 s | 5 ms | 17 ms | 65 ms |
| `COPY` of 5 GB | 59 s | 0.01 s | 115 s | 4 ms | 16 ms | 171 ms |

Resident memory peaked at 736 MiB on the primary and 529 MiB on a standby. The `COPY` used up to
19 GiB of the primary's disk.

Bulk data delays the requests that share its client machine and link. In a run with 2 million rows, orders
from the VM that was sending a 1 GB `COPY` took up to 722 ms. One-row commits from another VM took at most
33 ms meanwhile, and 129 ms in the whole run. With 5 GB and CPU steal of up to 21%, the former reached 1,253 ms.

With all four nodes and 500 transactions/s on one such VM:

| Option | Result | Slowest order |
|---|---|---|
| `--cases delete --event slot-during-commit` | The creation waits 19 s, and its snapshot has the deletion | 87 ms |
| `--cases delete --event failover` | The commit gets 40001, and no node has any of it | 46 ms until the failover |
| `--cases ddl` | A concurrent index of 10 million rows takes 136 s, and `ADD COLUMN` 0.01 s | 42 ms |
