# The figures of 0.1.0 and 0.2.0

The manual had these until 0.4.0. [Benchmarks](../docs/benchmarks.md#method) defines the mix and the targets. A range covers
three runs unless stated otherwise, on AMD EPYC VMs whose speeds differ by up to a factor of two.

## Reference setup

Each node has its own 8-core VM and the settings of `cluster init`, including TLS, and the clients have a
fifth VM. The network is a tunnel that uses the VMs' cores and had a round trip of 2.7-5.3 ms in this
section's runs. On fast disks, fdatasync takes 0.11-0.17 ms. Slow disks allow 600 operations per second, of
which a sync takes two.

An order holds its inventory row until its `COMMIT` arrives, and 2.4% of the mix needs the same row, so a
round trip of 3 ms limits any server to about 14,000 commits/s. For these figures (0.1.0), a script outside
the repository ran the benchmark's load and checker.

| Measurement | Fast disks | Slow disks |
|---|---|---|
| Unthrottled mix, commits/s | 10,723-10,964 | 7,459-10,439 |
| Fan-out, commits/s of 2,000 (two to four runs) | 1,239-1,999 | 1,484-2,181 |
| The same for PostgreSQL | 488-567 | 372-377 |

The [next section](#failover-on-separate-machines) has the peaks of 0.2.0.

**With the clients on the primary's VM** (0.1.0, `--warmup 7`), that limit does not apply. The standbys have 3
or 4 cores, and the last two rows are medians.

| Measurement | Fast disks | PostgreSQL | Slow disks | PostgreSQL |
|---|---|---|---|---|
| Fixed rate, commits/s | 19,953-20,068 | 5,830-6,955 | 20,012-20,042 | 1,682-1,807 |
| Its p99.9; maximum, ms | 56-79; 73-110 | | 47-72; 59-92 | |
| Peak mix, commits/s | 20,462-23,369 | 6,186-7,173 | 22,224-26,035 | 1,984-2,077 |
| Peak scans, commits/s | 44,357-46,032 | 11,673-14,792 | 34,474-39,382 | 9,626-11,529 |
| Slot creation under the mix, ms | 20 | 10,544 | 31 | 11,259 |
| Backlog drain, transactions/s | 155,436 | 31,444 | 162,312 | 28,963 |

The p99.9 **misses** its target, since the ceiling's is 2.0-4.9 ms, and in one run it was 1.5 times higher in
switches. The peaks miss theirs too, except the mix on slow disks. Three fixed-rate runs without a pause
between them had maximums of 97-473 ms. On slow disks a node also [probes](../docs/architecture.md#threads) its limit
every 30 s, which these runs are too short to show.

## Failover on separate machines

For the other drills (0.2.0), four nodes and two clients each have an 8-core VM, with TLS and a round trip of
1.4-4.6 ms. A pool of 800 sessions runs the mix with uniform inventory keys at 20,000/s, while a consumer
switches the mode about every second. Latency includes queueing and retries. The rows come from several sets
of VMs. The journal also describes runs that were void or had far more CPU steal.

| Drill (count) | Path | Slowest transaction, ms | Limit, ms |
|---|---|---|---|
| No fault (10) | Gateways | 47-91 | 200 |
| Switchover (10) | Gateways | 111-183 | 200 |
| Switchover (10) | Direct | 133-585 | 200: **missed** once |
| The same at 10,000/s, with up to 30% CPU steal (10) | Direct | 145-1,993 | 200: **missed** four times |
| Rolling restart (10) | Gateways | 112-157 | 200 |
| SIGKILL of the primary (10) | Gateways | 400-508 | 500: **missed** twice |
| SIGSTOP of the primary (10) | Gateways | 1,459-1,600 | 2,000 |
| Primary's disk at 30 IOPS (3) | Gateways | 151-155 | 500 |
| Switchover (2); SIGKILL (1), with 100,000 hot rows of 15 million, 3,000 IOPS and 210 s of warming | Gateways | 115-126; 497 | 200; 500 |

No session was disconnected, and no outcome was unknown. The only errors were 57-208 of SQLSTATE 40001 after
each signal. Switchover commands took up to 4.2 s, and once 10 s to a recently restarted node. Unmodified
pgbench had no error in 100 switchovers and a rolling restart through gateways, nor in 100 direct switchovers
at 12,000/s.

| Path | Median at 10,000/s, ms | CPU µs/transaction of the process that clients connect to | Peak commits/s, uniform; skewed (one run) |
|---|---|---|---|
| Directly to the primary | 8.5-11.3 | 245-262 | 29,100; 11,900 |
| Through gateways | 6.9-9.8 | 150-165 | 31,200; 13,300 |
| Through a former primary | 9.9-16.8 | 155-205; another standby uses 40-74 | |

## One machine over loopback

All nodes and clients share one VM with 32 cores, where fdatasync takes 0.11-0.21 ms (0.1.0, `--seconds 10`).
CPU steal reached 26% in single runs from slot creation to WAL size, and 3.4% otherwise.

| Measurement | Walshift | PostgreSQL | Target |
|---|---|---|---|
| Fixed rate, commits/s (six runs) | 19,945-20,122 | 16,615-17,623 | Met |
| Its p99.9; maximum, ms | 4.8-9.1; 7.1-14 | | **Missed** in two runs |
| Peak mix, commits/s | 101,676-107,894 | 16,802-17,643 | Met |
| Peak scans, commits/s | 146,823-153,570 | 27,393-28,097 | Met |
| Median slot creation under the mix, ms | 6.0-15 | 6,977-7,240 | Met |
| Backlog drain by pg_recvlogical, transactions/s | 144,451-161,776 | 26,134-32,636 | Met |
| Fan-out to pg_recvlogical, CPU µs/row | 12.1-13.3 | 55.5-56.5 | **Missed** |
| Fan-out to counting clients, CPU µs/row | 3.0-3.1 | 28.3-31.3 | Met |
| WAL bytes/transaction, lean; rich | 67-68; 234 | 493-495; 515-522 | Met |
| Idle session, KiB | 24 | | Met |
| Commits/s of 5,000 sessions, relative to 800 | 70-77% | | **Missed** |

One fixed-rate run failed a timestamp check, as an injected step of the wall clock did with that checker. Rich
mode's cost in CPU time and throughput (`--targets COST`) is smaller than the variation between runs. On one
VM with 8 cores, the mix peaks at 29,966-31,246 commits/s, which is only 2.8 times PostgreSQL's rate.

These are medians of five alternating runs on 32 cores (`--seconds 12`). The releases' ranges overlap, but
0.2.0 probably has a small cost. PostgreSQL was not run again.

| Measurement | 0.2.0 | 0.1.0 |
|---|---|---|
| Fixed rate, p99.9; maximum, ms | 5.5; 8.5 | 6.1; 8.5 |
| Peak mix, commits/s | 101,961 | 103,272 |
| Its CPU µs/transaction, primary; all nodes | 125; 164 | 121; 159 |
| Peak scans, commits/s | 143,572 | 149,713 |

CPU steal of 12-14% lowered one run's peaks by 34-45% on both. In two runs, 0.2.0 **missed** the target for
p99.9 in switches (1.3x and 1.6x), and in one that for catch-up (1.7 s).

## Sustained load

`python3 -m bench.endurance switches` runs the fixed rate for 30 minutes. In `rich`, a slot always exists, and
every five minutes consumers drain its backlog and copy a snapshot. In one run of each over loopback (0.1.0,
32 and 24 cores), the rate held, and the primary used at most 349 MiB. The p99.9 was 17.5 and 16.6 ms, and the
maximum 79 and 95 ms. The first p99.9 is 7 times the ceiling's, which **misses** the target.

During 15 [faults of standbys](../docs/testing.md#fault-tests) at 10,000 orders/s (0.1.0,
`standby-faults --sessions 256`), the slowest commit took 60 ms on 32 cores. On 8 cores it took 270 ms, which
**misses** the limit of 200 ms.

## Other workloads

```sh
./run build && cmake --build build/release --target ceiling_server
/usr/bin/python3 -m bench.standard --postgres-binary-directory DIRECTORY --seconds 8
/usr/bin/python3 -m bench.interfaces --postgres-binary-directory DIRECTORY --plugins pgoutput test_decoding
```

The figures (0.1.0, one VM with 8 cores) are ratios of Walshift's median to PostgreSQL's, whose `work_mem` is
64 MB. With 64 sessions, the throughput ratio is 3.39 for pgbench's `tpcb-like` at scale 10, 1.91 for
`simple-update`, 1.95 for `select-only`, and 1.28 for sysbench's `oltp_read_write`.

The table compares elapsed times, so Walshift is slower above 1. The larger table
(`--parcels 1300000 --rows 1100000`) is five times the [range cache](../docs/query-execution.md#scans), and fits
PostgreSQL's buffers.

| Operation | 200,000 rows | Larger table |
|---|---|---|
| Prepared point read, 1 session; 64 sessions | 0.939; 0.365 | |
| Prepared update, 1 session; 64 sessions | 0.812; 0.577 | |
| `pgoutput` stream of one-row commits | 0.25 | |
| Range of 5,000 rows | 0.44 | 1.3 |
| Count | 0.444 | 1.74 |
| Filter and group | 0.391 | 1.02 |
| Join on a key | 1.4 | 1.33 |
| Secondary index range | 2.05 | |
| Text `COPY` in, with ascending keys | 0.965 | 1.24 |
| `COPY` in with random keys, a secondary index or no primary key | 2.1-2.5 | |
| Text `COPY` out right after the load; later, as CSV | 1.88; 0.957 | 2.09; 0.791 |

## Data ten times the memory

```sh
python3 -m bench.scale --dsn PRIMARY --dsn STANDBY... --parcels 67000000 --seconds 40 \
  --measure peak uniform-peak latency
```

Each node (0.1.0) has its own VM and 16.2 GB of incompressible data, and a control group limits it to 1.5 GB
with the page cache. The primary shares 8 cores with the clients. PostgreSQL ran on other VMs, so the runs did
not alternate. The check compares totals, and a recovery conflict cancelled PostgreSQL's.

| Measurement | Walshift | PostgreSQL |
|---|---|---|
| Peak mix, commits/s | 15,744-17,854 | 4,968-5,485 |
| The same with uniform keys (one run) | 15,936 | 5,904 |
| Fixed rate, commits/s (one run) | **Missed** for lack of CPU: 17,094 | |
| Crash recovery with an empty page cache, s | 1.3-2.2 | |

A single node with 21.5 GB of data and 2.1 GB of memory holds the fixed rate, with a maximum of 96 ms.
[Sizing](../docs/sizing.md) has a node's use of resources and the rate of a reseed.

## Large transactions

`python3 -m bench.large_transactions --dsn ...` runs each statement beside 1,000 transactions/s of the mix.
This is one run (0.1.0) on four 4-core VMs with `memory_budget = 1GB` and the clients on the primary's VM.

| 10 million rows | Statement | `COMMIT` | Slowest order |
|---|---|---|---|
| `UPDATE` | 116 s | 41 s | 62 ms |
| `DELETE` | 114 s | 41 s | 65 ms |
| `COPY` of 5 GB | 59 s | 115 s | 171 ms |

The primary used at most 736 MiB of memory and 19 GiB of disk. Orders that shared a remote client's link with
that `COPY` took up to 1,253 ms.

## Fleets

Each column is one run of the [fleet test](../docs/testing.md#fleet-test) (0.1.0), with TLS and clients on other VMs.
A pair is the median and the maximum over the nodes or clusters.

| Measurement | 60 clusters on one 8-core VM | 250 clusters on 100 2-core VMs |
|---|---|---|
| Memory of an idle, empty node, MiB | 31, 32 | 30, 31 |
| Its share of a core | 0.35%, 0.47% | 0.46%, 1.14% |
| Total peak, commits/s | 14,400 | 186,000 |
| Slowest transaction without switches, ms | 1,011, 1,330 | 240, 449 |
| Slowest transaction during switches, ms | 933, 1,660 | 275, 579 |

The latencies exclude the client's queue. They exceed 200 ms because the machines are saturated even at 70% of
the peak, where commit groups are smaller. When ten of the 100 machines failed at once and lost their unsynced
writes, no cluster lost a commit.
