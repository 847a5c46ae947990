# The final figures of 0.4.0

## Questions

These need separate machines, because on one the clients, gateways and nodes compete for the cores and share a page
cache, and there is no round trip. The smallest setup that answers them is the reference one: four 8-core nodes in three
zones, and three client machines.

1. What do the peak day, the loss of a zone and the peak measure on the release, and what does PostgreSQL 18 reach on the
   same machines?
2. Does giving background work less while transactions queue keep the import, the reports and the index build from
   delaying orders?
3. Do four nodes with ten times their memory in data, and disks that are 80% full, hold the orders through a reseed and an
   index build?
4. How soon after the loss of a zone is the latency back at its target?

## Setup

Two sets of seven VMs were held for two hours: one for cached data, and one for 92 million parcels (12 GB) in a control group of 1.2 GB with a
`memory_budget` of 300 MB. The release's server is 32f4a33. Each run names its commit, and the [manual](../docs/performance.md) has the method.

**The VMs differ more than most changes do.** The basket mix of 03c5dee peaked at 78,800/s with the primary on host 1, 90,700/s on host 2 and
65,400/s on host 4, with under 2% steal. I first suspected that a promoted standby is slower than a first primary. Only runs on one host compare, and
even that host varies: host 2 later reached only 86,400/s of the lighter mix.

## The throttle

Phases of 10 s, with the primary on host 1. All runs are checked. They are in the order in which they ran, within each rate. The
[throttle](background-throttle.md) began with high thresholds, and then got lower ones.

| Rate | Build | Maximum in `consumers`, ms | `import` | `reports` | `index` | `switchover` | Imported rows/s |
|---|---|---|---|---|---|---|---|
| 60,000 | 03c5dee | 190 | 1,328 | 1,441 | 1,655 | 1,979 | 38,800 |
| | High thresholds, after a backlog in the warmup | 945 | 792 | 1,019 | 190 | 260 | 16,200 |
| | Low thresholds | 110 | 105 | 126 | 89 | 211 | 18,500 |
| | 03c5dee, with up to 12% steal | 1,681 | 4,582 | 5,997 | 6,375 | 6,300 | 33,000 |
| | Low thresholds | 134 | 121 | 133 | 123 | 211 | 22,000 |
| | b0d92c0, which adds the [pauses](bulk-pacing.md) and the spinning | 121 | 88 | 103 | 176 | 472 | 63,300 |
| 50,000 | 03c5dee | 133 | 148 | 107 | 88 | 248 | 57,200 |
| 35,000 | 03c5dee | 65 | 132 | 139 | 123 | 236 | 50,200 |
| | Low thresholds | 103 | 176 | 125 | 82 | 179 | 43,700 |

The throttle removes the backlog of an import in runs of a minute. The longer run below shows that this was too hopeful.

## The peak day at 60,000/s, cached

32f4a33, `--phase-seconds 20`. The checker found no violation in 14,865,707 commits, 58 mode switches and 11,022,148 streamed transactions.

| Clients | limit | alone | switches | consumers | backfill | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| commits/s | 59,893 | 59,972 | 60,006 | 59,919 | 60,209 | 59,734 | 60,247 | 60,110 | 59,967 | 57,227 |
| p50, ms | 5.48 | 12.3 | 11.5 | 13.5 | 10.9 | 31 | 17.1 | 14.4 | 18.6 | 273 |
| p99, ms | 54.5 | 78.4 | 79.5 | 248 | 101 | 418 | 559 | 138 | 519 | 2,765 |
| p99.9, ms | 73.2 | 96.4 | 143 | 317 | 136 | 480 | 626 | 204 | 600 | 2,901 |
| maximum, ms | 87.5 | 122 | 216 | 380 | 194 | 513 | 654 | 252 | 650 | 2,947 |
| order p50, ms | 18.2 | 40.5 | 37.9 | 38.4 | 31.3 | 47.8 | 48.1 | 44 | 37.6 | 323 |
| order p99, ms | 66 | 89.2 | 103 | 287 | 122 | 451 | 608 | 180 | 559 | 2,805 |
| scan p50, ms | 4.11 | 10.1 | 9.39 | 9.63 | 8.3 | 16 | 12.5 | 10.9 | 9.88 | 258 |
| scan p99, ms | 14.1 | 27.6 | 32.9 | 213 | 49.8 | 382 | 542 | 107 | 486 | 2,737 |
| round trip and sync, ms | 1.65 | | | | | | | | | |
| errors | | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| mode switches | | | 56 | | | | | | | |
| consumers' p50 lag, ms | | | | 8.64 | 8.56 | 12.3 | 9.16 | 9.5 | 9.44 | 13.6 |
| consumers' p99 lag, ms | | | | 24.6 | 100 | 104 | 29.6 | 24.6 | 46.2 | 32.1 |
| backfilled rows | | | | | 1,000,000 | | | | | |
| imported rows | | | | | | 793,000 | | | | |
| imported rows/s | | | | | | 39,695 | | | | |
| finished reports | | | | | | | 0 | | | |
| finished index builds | | | | | | | | 1 | | |
| index build, s | | | | | | | | 3.5 | | |
| logins, s | | | | | | | | | 5.27 | |
| switchover, s | | | | | | | | | | 3.15 |

| Mean latency, ms | alone | switches | consumers | backfill | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fastest 90%: waiting for a session | 0.327 | 0.35 | 3.09 | 0.681 | 33.8 | 8.68 | 1.57 | 21.9 | 395 |
| fastest 90%: earlier statements | 5.82 | 5.49 | 8.56 | 4.86 | 10.5 | 11.1 | 7.25 | 10.1 | 17.4 |
| fastest 90%: committing statement | 10.2 | 9.4 | 9.78 | 8.56 | 14.8 | 12.1 | 10.8 | 10.4 | 18.4 |
| slowest 1%: waiting for a session | 3.37 | 33.9 | 203 | 27.2 | 360 | 519 | 87.7 | 483 | 2,770 |
| slowest 1%: earlier statements | 65.5 | 53.9 | 59.6 | 73.7 | 62.1 | 52 | 62.7 | 52.7 | 38.3 |
| slowest 1%: committing statement | 17.9 | 17.9 | 17.4 | 17 | 20.4 | 19.7 | 17.9 | 17.1 | 18.6 |

| Primary's sessions, us per commit | alone | switches | consumers | backfill | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| transaction/CPU/Cpu | 74.3 | 74.5 | 54.1 | 58.8 | 70.9 | 74.1 | 63.9 | 63.9 | 91.6 |
| transaction/Client/ClientRead | 8,839 | 8,263 | 9,995 | 8,548 | 10,932 | 10,873 | 10,612 | 11,086 | 14,649 |
| transaction/IO/WalSync | 618 | 470 | 466 | 388 | 815 | 826 | 543 | 488 | 908 |
| transaction/IPC/CommitDependency | 35.4 | 35.1 | 31.4 | 31.9 | 70.3 | 49.9 | 47.5 | 37.5 | 68.8 |
| transaction/IPC/SyncRep | 2,373 | 2,487 | 2,339 | 2,378 | 2,762 | 2,875 | 2,743 | 2,573 | 3,189 |
| transaction/IPC/WalApply | 1,317 | 1,231 | 917 | 939 | 3,413 | 1,625 | 1,484 | 1,312 | 2,086 |
| transaction/Lock/tuple | 0.617 | 5.44 | 2.78 | 3.82 | 2.46 | 21.3 | 27.5 | 6.07 | 0.766 |
| transaction/Scheduler/CpuQueue | 2,480 | 2,348 | 1,529 | 1,491 | 2,269 | 3,223 | 1,788 | 1,588 | 6,430 |
| stream/CPU/Cpu | 0 | 0.536 | 0 | 0 | 0 | 0 | 0 | 0 | 10.6 |
| stream/Client/WalSenderWaitForWal | 0 | 1.09 | 0 | 0 | 0 | 0 | 0 | 0 | 26.4 |
| transaction/Scheduler/Admission | 0 | 0 | 0 | 0 | 111 | 0.588 | 0 | 0 | 0 |
| background/CPU/Cpu | 0 | 0 | 0 | 0 | 0.186 | 5.56 | 0 | 0 | 0 |
| background/IO/IoPool | 0 | 0 | 0 | 0 | 0 | 5.94 | 2.73 | 0 | 0 |
| background/Scheduler/Admission | 0 | 0 | 0 | 0 | 0.355 | 3.73 | 0 | 0 | 0 |
| background/Scheduler/CpuQueue | 0 | 0 | 0 | 0 | 0 | 1.25 | 0 | 0 | 0 |
| stream/IPC/Other | 0 | 0.069 | 0 | 0 | 0 | 0 | 0 | 0 | 11.9 |
| stream/Scheduler/CpuQueue | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 10.2 |

| Mean commit in the primary, ms | alone | switches | consumers | backfill | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fastest 90%: append | 0.013 | 0.012 | 0.011 | 0.011 | 0.017 | 0.017 | 0.015 | 0.012 | 0.018 |
| fastest 90%: local_sync | 0.608 | 0.598 | 0.572 | 0.493 | 0.671 | 0.744 | 0.582 | 0.592 | 0.932 |
| fastest 90%: quorum | 2.27 | 2.43 | 2.42 | 2.28 | 3 | 2.53 | 2.48 | 2.34 | 3.05 |
| fastest 90%: apply | 1.21 | 0.927 | 0.804 | 0.724 | 2.96 | 1.25 | 0.979 | 0.871 | 2.01 |
| fastest 90%: wakeup | 0.694 | 0.507 | 0.416 | 0.338 | 0.899 | 0.848 | 0.569 | 0.441 | 1.91 |
| slowest 1%: append | 0.033 | 0.067 | 0.048 | 0.072 | 12.1 | 0.147 | 0.062 | 0.05 | 0.027 |
| slowest 1%: local_sync | 0.697 | 0.758 | 0.77 | 0.695 | 1.31 | 1 | 0.813 | 0.617 | 1.21 |
| slowest 1%: quorum | 3.31 | 4.4 | 5 | 5.28 | 5.8 | 6.11 | 4.79 | 5.28 | 4.72 |
| slowest 1%: apply | 11.8 | 8.65 | 4.81 | 3.86 | 13.8 | 5.21 | 6.74 | 5.37 | 6.98 |
| slowest 1%: wakeup | 1.84 | 1.49 | 1.32 | 1.51 | 1.37 | 2.03 | 1.48 | 1.35 | 3.46 |

| Primary's threads, cores | alone | switches | consumers | backfill | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 4.65 | 4.39 | 4.22 | 4.14 | 4.73 | 4.77 | 4.57 | 4.25 | 5.27 |
| all, us per commit | 77.5 | 73.1 | 70.5 | 68.8 | 79.2 | 79.2 | 76 | 70.9 | 92 |
| huge-pages | 0.042 | 0.03 | 0.021 | 0.021 | 0.032 | 0.037 | 0.03 | 0.022 | 0.03 |
| io | 0.043 | 0.001 | 0.002 | 0.002 | 0.002 | 0.263 | 0.096 | 0.002 | 0.061 |
| replay | 0.298 | 0.269 | 0.253 | 0.241 | 0.311 | 0.247 | 0.243 | 0.262 | 0.293 |
| replication | 0.206 | 0.238 | 0.268 | 0.26 | 0.274 | 0.241 | 0.255 | 0.273 | 0.249 |
| rocksdb:high | 0.106 | 0.086 | 0.081 | 0.073 | 0.235 | 0.092 | 0.07 | 0.079 | 0.093 |
| rocksdb:low | 0.095 | 0.134 | 0.215 | 0.379 | 0.514 | 0.331 | 0.606 | 0.091 | 0.112 |
| session | 3.53 | 3.35 | 3.1 | 2.89 | 3.04 | 3.27 | 3.01 | 3.24 | 4 |
| statistics | 0.069 | 0 | 0 | 0 | 0.008 | 0.034 | 0 | 0 | 0.173 |
| wal-flush | 0.232 | 0.239 | 0.244 | 0.243 | 0.219 | 0.215 | 0.228 | 0.243 | 0.182 |
| huge-pages, waiting for a core | 0.045 | 0.03 | 0.022 | 0.023 | 0.043 | 0.05 | 0.045 | 0.026 | 0.043 |
| io, waiting for a core | 0.062 | 0.002 | 0.002 | 0.002 | 0.002 | 0.219 | 0.061 | 0.003 | 0.116 |
| replay, waiting for a core | 0.281 | 0.236 | 0.22 | 0.228 | 0.271 | 0.28 | 0.251 | 0.24 | 0.294 |
| replication, waiting for a core | 0.361 | 0.359 | 0.382 | 0.392 | 0.424 | 0.451 | 0.426 | 0.403 | 0.408 |
| rocksdb:high, waiting for a core | 0.071 | 0.05 | 0.045 | 0.045 | 0.147 | 0.074 | 0.04 | 0.039 | 0.073 |
| rocksdb:low, waiting for a core | 0.071 | 0.091 | 0.128 | 0.178 | 0.293 | 0.263 | 0.312 | 0.043 | 0.106 |
| session, waiting for a core | 2.29 | 2.1 | 1.97 | 2.09 | 2.45 | 2.56 | 2.4 | 2.02 | 2.27 |
| statistics, waiting for a core | 0.087 | 0 | 0 | 0 | 0.007 | 0.046 | 0 | 0 | 0.233 |
| wal-flush, waiting for a core | 0.265 | 0.254 | 0.239 | 0.238 | 0.251 | 0.277 | 0.253 | 0.252 | 0.245 |
| replay-helper | 0 | 0 | 0 | 0 | 0.061 | 0.001 | 0 | 0 | 0.001 |
| replay-helper, waiting for a core | 0.001 | 0 | 0 | 0 | 0.07 | 0.001 | 0 | 0 | 0.001 |
| hot-set-server | 0.003 | 0.002 | 0.002 | 0.002 | 0.002 | 0.003 | 0.003 | 0.004 | 0.025 |
| hot-set-server, waiting for a core | 0.004 | 0.003 | 0.003 | 0.002 | 0.003 | 0.004 | 0.004 | 0.004 | 0.033 |
| timer, waiting for a core | 0.017 | 0.013 | 0.012 | 0.012 | 0.017 | 0.016 | 0.014 | 0.012 | 0.033 |

| Primary's machine | alone | switches | consumers | backfill | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| user cores | 3.85 | 3.61 | 3.41 | 3.32 | 3.96 | 4.01 | 3.78 | 3.44 | 4.68 |
| system cores | 1.96 | 1.97 | 1.91 | 1.98 | 1.85 | 1.97 | 1.91 | 1.98 | 1.58 |
| interrupt cores | 0.284 | 0.289 | 0.277 | 0.297 | 0.283 | 0.271 | 0.258 | 0.299 | 0.274 |
| idle cores | 1.57 | 1.8 | 2.07 | 2.09 | 1.63 | 1.5 | 1.74 | 1.97 | 1.24 |
| I/O wait cores | 0.103 | 0.124 | 0.136 | 0.137 | 0.099 | 0.081 | 0.109 | 0.133 | 0.05 |
| stolen cores | 0.041 | 0.042 | 0.024 | 0.004 | 0.01 | 0.014 | 0.011 | 0.025 | 0.02 |
| sent MB/s | 36.8 | 62.1 | 77.8 | 78.8 | 124 | 78.1 | 81.1 | 78.1 | 176 |
| received MB/s | 14.3 | 14.3 | 14.1 | 14.5 | 14.2 | 14.3 | 14.1 | 14.1 | 13.3 |
| disk MB/s | 44 | 59.3 | 72.4 | 88.9 | 119 | 82.3 | 106 | 72.6 | 61.6 |
| disk reads/s | 10.6 | 7.33 | 6.62 | 15.3 | 10.1 | 20.3 | 19.9 | 11.4 | 19 |
| disk writes/s | 6,080 | 6,564 | 6,921 | 7,871 | 6,124 | 5,510 | 6,890 | 6,913 | 3,856 |

| Machines, whole run | client 0 | client 1 | client 2 | host 1 | host 2 | host 3 | host 4 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| user cores | 1.09 | 1.02 | 1.64 | 3.42 | 1.39 | 0.916 | 1.38 |
| system cores | 1.82 | 1.69 | 2.62 | 1.83 | 0.652 | 0.636 | 0.768 |
| interrupt cores | 0.718 | 0.71 | 1.19 | 0.266 | 0.107 | 0.095 | 0.125 |
| idle cores | 3.84 | 4.07 | 2.37 | 2.19 | 5.62 | 6.09 | 5.43 |
| I/O wait cores | 0.001 | 0 | 0 | 0.114 | 0.1 | 0.132 | 0.135 |
| stolen cores | 0.103 | 0.031 | 0.028 | 0.023 | 0.029 | 0.017 | 0.068 |
| sent MB/s | 5.41 | 5.46 | 4.44 | 69.2 | 97.4 | 67.9 | 67.7 |
| received MB/s | 99 | 70.8 | 70.6 | 14.7 | 19.5 | 20 | 19.9 |
| disk MB/s | 6.13 | 0.008 | 0.006 | 74.6 | 63.4 | 65.6 | 61.5 |
| disk reads/s | 0.138 | 0.438 | 0.45 | 11.7 | 13.8 | 9.89 | 7.76 |
| disk writes/s | 3.75 | 0.138 | 0.104 | 6,226 | 1,868 | 2,710 | 1,673 |
| gateway, cores | 1.53 | 1.54 | 2.44 | | | | |
| load generator, cores | 1.29 | 1.31 | 1.92 | | | | |
| gateway, waiting for a core | 0.55 | 0.407 | 1.64 | | | | |
| load generator, waiting for a core | 0.581 | 0.463 | 1.08 | | | | |
| node1, cores | | | | 4.17 | | | |
| node1, waiting for a core | | | | 3.19 | | | |
| node2, cores | | | | | 1.72 | | |
| node2, waiting for a core | | | | | 0.319 | | |
| node3, cores | | | | | | 1.26 | |
| node3, waiting for a core | | | | | | 0.021 | |
| node4, cores | | | | | | | 1.78 |
| node4, waiting for a core | | | | | | | 0.068 |

- alone: the longest attempt took 116 ms, at 9.0 s. Mean sessions in that second: transaction/Client/ClientRead 454, transaction/IPC/SyncRep 109, transaction/IPC/WalApply 94.9
- switches: the longest attempt took 164 ms, at 50.7 s. Mean sessions in that second: transaction/Client/ClientRead 473, transaction/Scheduler/CpuQueue 124, transaction/IPC/SyncRep 48.7
- consumers: the longest attempt took 181 ms, at 109.4 s. Mean sessions in that second: transaction/Client/ClientRead 757, transaction/IPC/SyncRep 206, transaction/Scheduler/CpuQueue 76.4
- backfill: the longest attempt took 141 ms, at 122.5 s. Mean sessions in that second: transaction/Client/ClientRead 628, transaction/IPC/SyncRep 100, transaction/IPC/WalApply 71.4
- import: the longest attempt took 187 ms, at 143.6 s. Mean sessions in that second: transaction/Client/ClientRead 715, transaction/IPC/SyncRep 251, transaction/IPC/WalApply 77.2
- reports: the longest attempt took 158 ms, at 162.3 s. Mean sessions in that second: transaction/Client/ClientRead 767, transaction/Scheduler/CpuQueue 436, transaction/IPC/WalApply 196
- index: the longest attempt took 162 ms, at 197.0 s. Mean sessions in that second: transaction/Client/ClientRead 855, transaction/IPC/SyncRep 306, transaction/IPC/WalApply 173
- logins: the longest attempt took 184 ms, at 202.0 s. Mean sessions in that second: transaction/Client/ClientRead 647, transaction/IPC/WalApply 247, transaction/IPC/SyncRep 127
- switchover: the longest attempt took 318 ms, at 231.0 s. Mean sessions in that second: transaction/Client/ClientRead 751, transaction/Scheduler/CpuQueue 390, transaction/IPC/SyncRep 98.1
- p99 by client machine, ms: 467, 310, 2,616
- p99 lag of its consumers, ms: 95.3, 14.2, 44.9

- **The limit** is 5.5 ms for the median and 73 ms for p99.9. The median is 2.0-3.4 times that in seven phases, and p99.9 is within twice the limit in three.
- **The machines mostly waited for each other.** In `alone`, a transaction spent 8.8 ms between its statements, 4.3 ms for the sync, the quorum and replay,
  2.5 ms for a thread, and 0.07 ms on one. The primary used 5.8 of 8 cores with its tunnel.
- **The last were last because of their client machine's backlog.** The slowest 1% waited 200-520 ms for a session in the slow phases, and then took
  70-90 ms. No attempt took over 187 ms before the switchover. The third client machine had the fewest idle cores, and its p99 was over five times the others'.
- **The switchover** had a longest attempt of 318 ms. The primary then needed 92 µs per commit, and committed 57,200/s, so the backlog grew.

What stands in the way is the margin: 60,000/s is 75% of host 1's peak, and all of host 4's. The profile is
[flat](peak-day-targets.md#peak).

## The same at 45,000/s

The checker found no violation in 11,025,289 commits.

| Clients | limit | alone | switches | consumers | backfill | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| commits/s | 44,916 | 45,003 | 44,943 | 44,989 | 45,062 | 44,965 | 45,040 | 44,979 | 45,029 | 44,986 |
| p50, ms | 4.82 | 7.23 | 10.3 | 10.4 | 11.2 | 19.9 | 12.8 | 11.6 | 10.2 | 19.8 |
| p99, ms | 37.2 | 42.3 | 87.7 | 80.7 | 70.9 | 104 | 84.9 | 72.2 | 88.4 | 124 |
| p99.9, ms | 46.9 | 55.7 | 136 | 127 | 90.2 | 138 | 104 | 86.5 | 167 | 204 |
| maximum, ms | 60.4 | 76.2 | 190 | 196 | 152 | 171 | 135 | 107 | 244 | 260 |
| order p50, ms | 16.6 | 23.2 | 34.9 | 33 | 35.7 | 47.8 | 41.3 | 38.4 | 32.6 | 64.1 |
| order p99, ms | 42.6 | 49.1 | 116 | 109 | 79.8 | 122 | 96.4 | 80.4 | 126 | 165 |
| scan p50, ms | 4.11 | 6.2 | 8.4 | 8.36 | 9.26 | 15.8 | 10.4 | 9.46 | 8.42 | 15.8 |
| scan p99, ms | 9.83 | 12.9 | 29 | 30.3 | 21.1 | 40.2 | 25.1 | 22.8 | 38 | 81.5 |
| round trip and sync, ms | 1.95 | | | | | | | | | |
| errors | | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| mode switches | | | 54 | | | | | | | |
| consumers' p50 lag, ms | | | | 8.04 | 8.79 | 13.9 | 9.22 | 8.86 | 9.61 | 12.9 |
| consumers' p99 lag, ms | | | | 23 | 20.5 | 96 | 70.1 | 27.2 | 52.3 | 30.5 |
| backfilled rows | | | | | 1,000,000 | | | | | |
| imported rows | | | | | | 859,000 | | | | |
| imported rows/s | | | | | | 43,039 | | | | |
| finished reports | | | | | | | 0 | | | |
| finished index builds | | | | | | | | 1 | | |
| index build, s | | | | | | | | 3.14 | | |
| logins, s | | | | | | | | | 4.38 | |
| switchover, s | | | | | | | | | | 2.89 |

## The peak day at 20,000/s, uncached

32f4a33 on data that b0d92c0 had loaded, with `--phase-seconds 82` and without `reports`. It is 15 minutes instead of 30, so that its check fits in
the client's memory. The checker found no violation in 18,308,270 commits, 222 mode switches and 13,471,185 streamed transactions.

| Clients | limit | alone | switches | consumers | backfill | import | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| commits/s | 19,942 | 19,995 | 20,000 | 19,992 | 19,996 | 19,987 | 20,020 | 19,999 | 19,985 |
| p50, ms | 4.63 | 8.61 | 10 | 10.7 | 11.8 | 23.4 | 19.7 | 11 | 8 |
| p99, ms | 37.1 | 145 | 76.1 | 95.3 | 154 | 160 | 177 | 101 | 55.2 |
| p99.9, ms | 46.1 | 212 | 217 | 197 | 232 | 230 | 244 | 157 | 134 |
| maximum, ms | 67.7 | 284 | 348 | 327 | 294 | 339 | 320 | 268 | 310 |
| order p50, ms | 16.3 | 23.6 | 28.6 | 29.4 | 31.9 | 49.5 | 47.6 | 29.9 | 24.3 |
| order p99, ms | 42.1 | 187 | 162 | 150 | 205 | 196 | 222 | 133 | 72.1 |
| scan p50, ms | 3.69 | 7.05 | 8.42 | 8.57 | 9.43 | 17.9 | 14.6 | 8.75 | 7.05 |
| scan p99, ms | 9.59 | 41.1 | 33.2 | 32.1 | 43.5 | 63.1 | 67.3 | 30.5 | 18.2 |
| round trip and sync, ms | 1.58 | | | | | | | | |
| errors | | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| mode switches | | | 220 | | | | | | |
| consumers' p50 lag, ms | | | | -1.36 | 0.081 | 5.94 | -1.96 | -8.78 | -1.05 |
| consumers' p99 lag, ms | | | | 17.6 | 33.6 | 160 | 21.6 | 13.2 | 15.9 |
| backfilled rows | | | | | 26,149,710 | | | | |
| imported rows | | | | | | 1,664,000 | | | |
| imported rows/s | | | | | | 20,006 | | | |
| finished index builds | | | | | | | 0 | | |
| index build, s | | | | | | | 80.7 | | |
| logins, s | | | | | | | | 4.38 | |
| switchover, s | | | | | | | | | 3.21 |

| Mean latency, ms | alone | switches | consumers | backfill | import | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fastest 90%: waiting for a session | 0.163 | 0.099 | 0.143 | 0.172 | 0.174 | 0.194 | 0.167 | 0.092 |
| fastest 90%: earlier statements | 3.91 | 4.32 | 4.34 | 4.8 | 6.73 | 6.79 | 4.26 | 3.67 |
| fastest 90%: committing statement | 7.29 | 8.35 | 8.77 | 9.73 | 17.9 | 15.5 | 8.9 | 6.9 |
| slowest 1%: waiting for a session | 3.71 | 3.24 | 2.61 | 2.91 | 2.27 | 2.04 | 1.82 | 2.72 |
| slowest 1%: earlier statements | 145 | 112 | 114 | 159 | 146 | 165 | 104 | 54.6 |
| slowest 1%: committing statement | 28.5 | 24.8 | 22.4 | 30.3 | 40.7 | 44.1 | 20.9 | 26.1 |

| Primary's sessions, us per commit | alone | switches | consumers | backfill | import | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| transaction/CPU/Cpu | 147 | 210 | 197 | 236 | 296 | 272 | 200 | 154 |
| transaction/Client/ClientRead | 7,431 | 6,983 | 7,505 | 9,166 | 10,514 | 11,645 | 7,655 | 5,704 |
| transaction/IO/DataFileRead | 307 | 403 | 370 | 377 | 662 | 766 | 379 | 319 |
| transaction/IO/WalSync | 479 | 647 | 571 | 645 | 923 | 935 | 589 | 510 |
| transaction/IPC/CommitDependency | 24 | 22.8 | 20.6 | 25.3 | 65.1 | 33 | 23.7 | 18.4 |
| transaction/IPC/SyncRep | 1,975 | 2,150 | 2,151 | 2,338 | 2,912 | 2,255 | 2,064 | 1,982 |
| transaction/IPC/WalApply | 360 | 500 | 492 | 570 | 3,720 | 858 | 434 | 263 |
| transaction/Lock/tuple | 1.83 | 0.897 | 2.16 | 2.07 | 3.69 | 3.68 | 1.45 | 1.18 |
| transaction/Scheduler/CpuQueue | 1,244 | 1,762 | 2,120 | 2,223 | 6,767 | 7,423 | 2,142 | 1,211 |
| stream/CPU/Cpu | 0 | 0.817 | 0 | 0 | 0 | 0 | 0 | 18.4 |
| stream/Client/WalSenderWaitForWal | 0 | 4.46 | 0 | 0 | 0 | 0 | 0 | 148 |
| background/IPC/WalApply | 0 | 0 | 0 | 0 | 0.527 | 0 | 0 | 0 |
| background/Scheduler/Admission | 0 | 0 | 0 | 0 | 3.3 | 0 | 0 | 0 |
| transaction/Scheduler/Admission | 0 | 0 | 0 | 0 | 314 | 3.58 | 0 | 0 |
| background/IO/IoPool | 0 | 0 | 0 | 0 | 0 | 49 | 0.151 | 0 |
| stream/IPC/Other | 0 | 0.054 | 0 | 0 | 0 | 0 | 0 | 2.92 |
| stream/Scheduler/CpuQueue | 0 | 0.372 | 0 | 0 | 0 | 0 | 0 | 23.5 |

| Mean commit in the primary, ms | alone | switches | consumers | backfill | import | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fastest 90%: append | 0.011 | 0.014 | 0.015 | 0.015 | 0.025 | 0.022 | 0.014 | 0.011 |
| fastest 90%: local_sync | 0.563 | 0.693 | 0.663 | 0.689 | 0.949 | 0.906 | 0.631 | 0.547 |
| fastest 90%: quorum | 1.85 | 2.06 | 2.02 | 2.23 | 2.81 | 2.31 | 2 | 1.92 |
| fastest 90%: apply | 0.287 | 0.393 | 0.379 | 0.447 | 2.36 | 0.677 | 0.37 | 0.262 |
| fastest 90%: wakeup | 0.23 | 0.343 | 0.351 | 0.383 | 1.41 | 1.21 | 0.354 | 0.302 |
| slowest 1%: append | 0.034 | 0.07 | 0.082 | 0.081 | 36.3 | 0.718 | 0.079 | 0.039 |
| slowest 1%: local_sync | 0.904 | 1.33 | 1.34 | 1.4 | 1.81 | 2.22 | 1.33 | 0.938 |
| slowest 1%: quorum | 4.53 | 4.8 | 4.97 | 5.56 | 6.69 | 6.26 | 4.53 | 3.46 |
| slowest 1%: apply | 1.49 | 2.64 | 3.56 | 3.42 | 16.3 | 5.19 | 3.92 | 1.11 |
| slowest 1%: wakeup | 0.558 | 1.26 | 1.88 | 1.56 | 3.04 | 9.67 | 2.09 | 1.26 |

| Primary's threads, cores | alone | switches | consumers | backfill | import | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 4.06 | 4.46 | 4.48 | 4.53 | 5.33 | 5.25 | 4.48 | 4.48 |
| all, us per commit | 203 | 223 | 224 | 227 | 266 | 262 | 224 | 224 |
| purge-memory | 0.02 | 0.018 | 0.019 | 0.019 | 0.073 | 0.042 | 0.016 | 0.032 |
| replay | 0.143 | 0.139 | 0.136 | 0.141 | 0.171 | 0.119 | 0.131 | 0.134 |
| replication | 0.223 | 0.223 | 0.248 | 0.252 | 0.222 | 0.203 | 0.241 | 0.24 |
| rocksdb:high | 0.037 | 0.038 | 0.036 | 0.037 | 0.133 | 0.037 | 0.032 | 0.032 |
| rocksdb:low | 0.115 | 0.235 | 0.307 | 0.23 | 0.84 | 0.736 | 0.23 | 0.212 |
| session | 2.94 | 3.29 | 3.21 | 3.35 | 3.43 | 3.37 | 3.33 | 3.24 |
| statistics | 0.044 | 0.012 | 0.013 | 0 | 0 | 0 | 0 | 0.044 |
| wal-flush | 0.229 | 0.213 | 0.215 | 0.216 | 0.172 | 0.167 | 0.215 | 0.225 |
| disk-reader | 0.252 | 0.243 | 0.242 | 0.242 | 0.223 | 0.229 | 0.247 | 0.244 |
| replay, waiting for a core | 0.128 | 0.158 | 0.164 | 0.166 | 0.245 | 0.187 | 0.162 | 0.128 |
| replication, waiting for a core | 0.29 | 0.378 | 0.429 | 0.429 | 0.487 | 0.483 | 0.44 | 0.341 |
| rocksdb:low, waiting for a core | 0.06 | 0.174 | 0.238 | 0.168 | 0.888 | 0.852 | 0.177 | 0.107 |
| session, waiting for a core | 1.49 | 1.97 | 2.04 | 1.99 | 2.84 | 2.83 | 2.03 | 1.63 |
| statistics, waiting for a core | 0.027 | 0.015 | 0.02 | 0 | 0 | 0 | 0 | 0.053 |
| wal-flush, waiting for a core | 0.231 | 0.274 | 0.273 | 0.272 | 0.298 | 0.286 | 0.287 | 0.263 |
| disk-reader, waiting for a core | 0.236 | 0.282 | 0.292 | 0.289 | 0.359 | 0.361 | 0.303 | 0.269 |
| purge-memory, waiting for a core | 0.017 | 0.021 | 0.021 | 0.022 | 0.1 | 0.06 | 0.019 | 0.026 |
| rocksdb:high, waiting for a core | 0.02 | 0.03 | 0.03 | 0.03 | 0.148 | 0.048 | 0.027 | 0.019 |
| io, waiting for a core | 0.018 | 0.014 | 0.021 | 0.006 | 0.008 | 0.359 | 0.005 | 0.05 |
| replay-helper | 0 | 0 | 0 | 0 | 0.023 | 0 | 0 | 0 |
| replay-helper, waiting for a core | 0 | 0 | 0 | 0 | 0.049 | 0 | 0 | 0 |
| io | 0.019 | 0.009 | 0.012 | 0.005 | 0.005 | 0.302 | 0.005 | 0.031 |
| huge-pages, waiting for a core | 0.008 | 0.011 | 0.012 | 0.012 | 0.018 | 0.027 | 0.011 | 0.01 |
| timer, waiting for a core | 0.011 | 0.014 | 0.013 | 0.013 | 0.02 | 0.021 | 0.014 | 0.014 |

| Primary's machine | alone | switches | consumers | backfill | import | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| user cores | 2.98 | 3.38 | 3.4 | 3.43 | 4.25 | 4.17 | 3.38 | 3.29 |
| system cores | 2.04 | 2.11 | 2.2 | 2.17 | 2.09 | 2.17 | 2.17 | 2.16 |
| interrupt cores | 0.309 | 0.326 | 0.332 | 0.324 | 0.31 | 0.308 | 0.33 | 0.346 |
| idle cores | 2.16 | 1.69 | 1.66 | 1.64 | 1.03 | 1.05 | 1.72 | 1.74 |
| I/O wait cores | 0.304 | 0.217 | 0.219 | 0.212 | 0.115 | 0.125 | 0.203 | 0.243 |
| stolen cores | 0.051 | 0.105 | 0.058 | 0.07 | 0.061 | 0.062 | 0.027 | 0.04 |
| sent MB/s | 13.5 | 21.7 | 27.1 | 28.2 | 50.3 | 26.7 | 27.2 | 67.2 |
| received MB/s | 5.83 | 5.9 | 6.07 | 6.35 | 5.73 | 5.8 | 6.04 | 6.1 |
| disk MB/s | 67.9 | 70.3 | 78.7 | 76.8 | 147 | 156 | 82.2 | 85.4 |
| disk reads/s | 11,669 | 11,750 | 12,016 | 11,942 | 14,199 | 15,042 | 12,760 | 12,789 |
| disk writes/s | 6,364 | 5,565 | 5,872 | 5,823 | 4,508 | 4,416 | 6,185 | 6,638 |

| Machines, whole run | client 0 | client 1 | client 2 | host 4 | host 1 | host 2 | host 3 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| user cores | 0.858 | 0.404 | 0.48 | 0.707 | 3.26 | 0.876 | 0.733 |
| system cores | 1.43 | 0.86 | 0.947 | 0.488 | 1.97 | 0.55 | 0.61 |
| interrupt cores | 0.601 | 0.41 | 0.448 | 0.071 | 0.297 | 0.086 | 0.094 |
| idle cores | 4.19 | 6.3 | 6.01 | 6.48 | 2.07 | 6.3 | 5.58 |
| I/O wait cores | 0.001 | 0 | 0 | 0.138 | 0.195 | 0.113 | 0.14 |
| stolen cores | 0.907 | 0.033 | 0.12 | 0.054 | 0.065 | 0.01 | 0.783 |
| sent MB/s | 2.02 | 2.39 | 2.35 | 22.7 | 24.2 | 41.1 | 22.7 |
| received MB/s | 41.1 | 23.7 | 23.7 | 7.03 | 6.07 | 6.89 | 7.01 |
| disk MB/s | 3.08 | 0.048 | 0.053 | 44.3 | 85.2 | 52.1 | 43.7 |
| disk reads/s | 0.173 | 0.319 | 0.576 | 601 | 11,461 | 1,753 | 558 |
| disk writes/s | 1.67 | 0.15 | 0.14 | 2,271 | 5,146 | 2,089 | 1,938 |
| gateway, cores | 1.12 | 0.668 | 0.749 | | | | |
| load generator, cores | 0.922 | 0.58 | 0.646 | | | | |
| gateway, waiting for a core | 0.479 | 0.037 | 0.053 | | | | |
| load generator, waiting for a core | 0.429 | 0.06 | 0.082 | | | | |
| node4, cores | | | | 1 | | | |
| node4, waiting for a core | | | | 0.013 | | | |
| node1, cores | | | | | 4.26 | | |
| node1, waiting for a core | | | | | 3.46 | | |
| node2, cores | | | | | | 1.2 | |
| node2, waiting for a core | | | | | | 0.265 | |
| node3, cores | | | | | | | 1.05 |
| node3, waiting for a core | | | | | | | 0.084 |

- alone: the longest attempt took 281 ms, at 42.5 s. Mean sessions in that second: transaction/Client/ClientRead 337, transaction/IPC/SyncRep 44.9, transaction/Scheduler/CpuQueue 14.8
- switches: the longest attempt took 342 ms, at 109.2 s. Mean sessions in that second: transaction/Client/ClientRead 409, transaction/IPC/SyncRep 50.6, transaction/IPC/WalApply 17.1
- consumers: the longest attempt took 317 ms, at 374.6 s. Mean sessions in that second: transaction/Client/ClientRead 361, transaction/IPC/SyncRep 23, transaction/Scheduler/CpuQueue 15.3
- backfill: the longest attempt took 294 ms, at 492.6 s. Mean sessions in that second: transaction/Client/ClientRead 218, transaction/Scheduler/CpuQueue 44.7, transaction/IPC/SyncRep 28.6
- import: the longest attempt took 317 ms, at 580.2 s. Mean sessions in that second: transaction/Client/ClientRead 872, transaction/Scheduler/CpuQueue 547, transaction/IPC/WalApply 339
- index: the longest attempt took 317 ms, at 690.5 s. Mean sessions in that second: transaction/Client/ClientRead 566, transaction/Scheduler/CpuQueue 508, transaction/IO/WalSync 71.5
- logins: the longest attempt took 255 ms, at 742.0 s. Mean sessions in that second: transaction/Client/ClientRead 326, transaction/IPC/SyncRep 65, transaction/Scheduler/CpuQueue 64.1
- switchover: the longest attempt took 310 ms, at 823.4 s. Mean sessions in that second: transaction/Client/ClientRead 177, transaction/Scheduler/CpuQueue 56.9, transaction/IPC/SyncRep 30.1
- p99 by client machine, ms: 166, 73, 74.6
- p99 lag of its consumers, ms: 28.9, 85.9, 4.14

The primary computed: at 203-266 µs per commit it had 1.0-2.2 idle cores. 60,000/s would need twelve cores or more. Every phase exceeded 200 ms, by single
attempts and not by a backlog. The first client machine had 11% steal, and twice the others' p99.

## Peak

| Workload | Build | Primary | Commits/s | µs per commit | The ceiling's commits/s |
|---|---|---|---|---|---|
| Reserved mix | b0d92c0 | Host 1 | 116,885 | 43.6 | 187,307 |
| | Low thresholds, without spinning | Host 1 | 119,726 | 42.7 | 233,753 |
| | 32f4a33 | Host 1 | 120,629 | 42.4 | 190,856 |
| | 32f4a33 | Host 2 | 86,362 | 61.9 | 159,008 |
| | 32f4a33 | Host 4 | 76,292 | 69.5 | 147,611 |
| Reserved basket mix | 32f4a33 | Host 1 | 80,554 | 65.8 | 133,983 |
| | 32f4a33 | Host 4 | 60,169 | 89.3 | 122,580 |

The basket mix's run on host 2 was void, because a client missed its start time. The uncached peak was not measured again.

PostgreSQL 18 ran 95 minutes before the release, on the same VMs with its primary on host 1, for 15 s per case. Its orders and scans equalled
pgbench's logs, and its reservations the order lines. With uniform keys and 399 sessions, the primary's machine had 15% idle time.

| Commits/s | 63 sessions | 192 | 399 | 801 |
|---|---|---|---|---|
| Mix with uniform keys | 5,754 | 10,679 | 10,851 | 9,109 |
| Mix | 6,292 | 5,367 | | |
| Basket mix | 2,410 | 2,271 | | |

It cannot hold the peak day's rate, and has no failover of its own, so it ran neither the day nor the loss of a zone. Its sessions were direct,
and Walshift's went through gateways, which batch their packets; a pooler was not tried.

## Drills

b0d92c0 had no violation in 10,613,482 commits and 488 mode switches. The [manual](../docs/performance.md#failovers) has the figures.

## Zone loss

Each fault lasted 8 s, 50 s after the previous one, and 10 s after a switchover into its zone. Each cell has the longest time without a commit, and the time
until the last transaction over 200 ms, in seconds. The report looks at 38 s. No run had a violation, a disconnection or an unknown outcome.

| Build and rate | Commits | Power: a | b | c | Links: a | b | c |
|---|---|---|---|---|---|---|---|
| 03c5dee, 60,000/s | 19,699,648 | 1.56; 38 | 1.44; 38 | 1.47; 38 | 1.49; 38 | 1.38; 38 | 1.45; 38 |
| 03c5dee, 42,000/s | 13,889,948 | 1.47; 23 | 1.52; 38 | 1.56; 15 | 1.48; 7 | 1.33; 4 | 1.40; 3 |
| 32f4a33, 45,000/s | 14,465,184 | 1.28; 38 | 1.29; 38 | 1.29; 5 | 1.37; 15 | 1.24; 38 | 1.20; 6 |

At 60,000/s, hosts 3 and 4 committed about 50,000/s as the primary, and the backlog reached 38 s. At 45,000/s, a slow primary committed 44,000-53,000/s while
it had a backlog, so one of 1.3 s lasted 35 s or more. That margin is what stands in the way. No zone was destroyed in these runs;
[an earlier one](runs-0.4.0-zone-loss.md#one-cluster-second-and-third-run) was.

## Disks that are 80% full

03c5dee ran `bench.outages` at 20,000/s for 30 minutes on the uncached data, with one consumer. A file left a fifth of each disk's 24 GB free, except on one
standby, whose store still had 22 GB from the load when that file was made. It had 11 GB free afterwards.

- All 36,216,909 attempts committed. **The checker ran out of the client's 32 GB,** and `bench.outages report` then waited forever for its killed
  worker. On all four nodes, the orders and scans equalled the acknowledged ones, and the reservations the order lines.
- A standby was emptied in the sixth minute. Its reseed took 51 s, and the maximum of that minute and the next was 124 ms.
- 13 of 31 minutes had an order over 200 ms. The worst took 1,029 ms in the fourth minute, for an unknown cause, and the others 209-429 ms.
- The index build got 53100: it needed 2.9 GB, and 1.1 GB of the free 4.4 GB were usable. The file system reports a size of 252 GB, of which a VM
  gets 24.
