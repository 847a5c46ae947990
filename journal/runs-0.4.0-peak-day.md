# The peak day on separate machines

## Question

Where does the time go at 60,000 transactions/s of the reserved basket mix, in three zones, and which phase of the
peak day misses its bound first? On one machine the clients, gateways and four nodes compete for the cores, and there
is no round trip. The smallest setup that answers it is the reference one: four 8-core nodes and three client machines.

## Run

One run of 0433ab7, which has workload classes and no admission by replay cost: seven 8-core VMs, zones a, a, b and c,
TLS, 1,000,000 cached parcels, and `--phase-seconds 10`. The checker found no violation in 8,648,861 commits and
4,671,723 streamed transactions, and the ten consumers agreed.

**The rate was not held.** The phases without a side load committed 53,000-61,000/s, and the import phase 30,000/s.
A backlog of 19 s existed before the first side load and reached 50 s. The clients' percentiles measure that
backlog, so they cannot say which phase misses its bound first. The tables of the server's time still hold.

| Clients | limit | alone | switches | consumers | copy | import | reports | index | logins | switchover |
|---|---|---|---|---|---|---|---|---|---|---|
| commits/s | 59,794 | 52,857 | 55,395 | 61,419 | 54,198 | 30,082 | 47,808 | 58,608 | 46,597 | 41,996 |
| p50, ms | 17.1 | 28.6 | 1,565 | 1,295 | 500 | 6,521 | 8,611 | 11,366 | 15,056 | 13,163 |
| p99, ms | 544 | 18,827 | 23,691 | 31,702 | 31,991 | 37,664 | 50,294 | 47,570 | 42,137 | 36,894 |
| p99.9, ms | 602 | 19,113 | 23,796 | 31,805 | 32,067 | 39,477 | 50,415 | 47,805 | 42,361 | 37,089 |
| maximum, ms | 624 | 19,227 | 23,860 | 31,863 | 32,113 | 39,880 | 50,497 | 47,865 | 42,422 | 37,154 |
| order p50, ms | 45 | 43.8 | 1,621 | 1,320 | 556 | 6,570 | 8,647 | 11,404 | 15,108 | 13,177 |
| order p99, ms | 588 | 18,892 | 23,728 | 31,738 | 32,028 | 37,891 | 50,344 | 47,597 | 42,145 | 36,916 |
| scan p50, ms | 8.68 | 12.2 | 1,542 | 1,282 | 485 | 6,500 | 8,591 | 11,359 | 15,046 | 13,155 |
| scan p99, ms | 499 | 18,807 | 23,660 | 31,681 | 31,966 | 37,528 | 50,270 | 47,560 | 42,131 | 36,885 |
| round trip and sync, ms | 2.65 |  |  |  |  |  |  |  |  |  |
| errors |  | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| mode switches |  |  | 26 |  |  |  |  |  |  |  |
| consumers' p50 lag, ms |  |  |  | 24.7 | 17.3 | 44.2 | 15.8 | 21.3 | 37.2 | 17.8 |
| consumers' p99 lag, ms |  |  |  | 7,434 | 11,671 | 16,362 | 16,702 | 19,994 | 21,379 | 19,436 |
| finished copies |  |  |  |  | 1 |  |  |  |  |  |
| imported rows |  |  |  |  |  | 546,000 |  |  |  |  |
| imported rows/s |  |  |  |  |  | 54,772 |  |  |  |  |
| finished reports |  |  |  |  |  |  | 0 |  |  |  |
| finished index builds |  |  |  |  |  |  |  | 0 |  |  |
| index build, s |  |  |  |  |  |  |  | 9.96 |  |  |
| logins, s |  |  |  |  |  |  |  |  | 3.07 |  |
| switchover, s |  |  |  |  |  |  |  |  |  | 3.79 |

| Mean latency, ms | alone | switches | consumers | copy | import | reports | index | logins | switchover |
|---|---|---|---|---|---|---|---|---|---|
| fastest 90%: waiting for a session | 4,659 | 5,956 | 7,092 | 8,275 | 12,278 | 17,671 | 18,228 | 18,639 | 16,484 |
| fastest 90%: earlier statements | 10.3 | 18.9 | 16.4 | 17.5 | 21 | 27.7 | 17.2 | 16.5 | 12 |
| fastest 90%: committing statement | 13.2 | 22.5 | 23 | 24.7 | 38.1 | 27.6 | 24.6 | 20.6 | 13.8 |
| slowest 1%: waiting for a session | 18,884 | 23,691 | 31,702 | 31,967 | 38,378 | 50,297 | 47,674 | 42,232 | 36,975 |
| slowest 1%: earlier statements | 40.1 | 31.9 | 28.5 | 35 | 130 | 36.9 | 8.68 | 7.83 | 10.4 |
| slowest 1%: committing statement | 30.8 | 20.5 | 21.4 | 23.2 | 79.3 | 16.7 | 9.31 | 8.91 | 12.7 |

| Primary's sessions, us per commit | alone | switches | consumers | copy | import | reports | index | logins | switchover |
|---|---|---|---|---|---|---|---|---|---|
| transaction/CPU/Cpu | 88.4 | 106 | 91.3 | 140 | 193 | 133 | 101 | 114 | 134 |
| transaction/Client/ClientRead | 13,206 | 15,345 | 13,937 | 14,766 | 18,903 | 19,185 | 14,399 | 16,679 | 20,611 |
| transaction/IO/WalSync | 1,249 | 2,832 | 2,435 | 3,841 | 4,516 | 2,334 | 2,169 | 3,820 | 2,409 |
| transaction/IPC/CommitDependency | 31.6 | 82.9 | 88 | 99.7 | 363 | 106 | 100 | 180 | 80 |
| transaction/IPC/SyncRep | 2,067 | 2,884 | 2,749 | 3,644 | 9,488 | 2,266 | 4,783 | 10,069 | 2,977 |
| transaction/IPC/WalApply | 1,107 | 3,987 | 3,211 | 3,884 | 27,629 | 5,588 | 3,943 | 3,884 | 2,644 |
| transaction/Lock/tuple | 7.35 | 55.1 | 4.89 | 70.4 | 62.5 | 119 | 96.2 | 17.7 | 64.7 |
| transaction/Scheduler/CpuQueue | 2,870 | 7,292 | 5,032 | 7,502 | 8,587 | 10,173 | 5,472 | 6,806 | 8,305 |
| stream/CPU/Cpu | 0 | 0.669 | 0 | 0 | 0 | 0 | 0 | 0 | 2.72 |
| stream/Client/WalSenderWaitForWal | 0 | 1.62 | 0 | 0 | 0 | 0 | 0 | 0 | 13.1 |
| background/CPU/Cpu | 0 | 0 | 0 | 0 | 18.7 | 10.6 | 8.57 | 0 | 5.04 |
| background/IO/WalSync | 0 | 0 | 0 | 0 | 1.25 | 0 | 1.81 | 0 | 0 |
| background/IPC/SyncRep | 0 | 0 | 0 | 0 | 1.14 | 0 | 4.43 | 1.11 | 0 |
| background/IPC/WalApply | 0 | 0 | 0 | 0 | 1.14 | 0 | 1.13 | 0 | 0 |
| background/Scheduler/CpuQueue | 0 | 0 | 0 | 0 | 15.7 | 0 | 0.666 | 0 | 0.791 |
| transaction/Scheduler/Admission | 0 | 0 | 0 | 0 | 9.69 | 0 | 0 | 0 | 0 |
| background/IO/IoPool | 0 | 0 | 0 | 0 | 0 | 9.4 | 0 | 0 | 0.053 |
| transaction/Timeout/PgSleep | 0 | 0 | 0 | 0 | 0 | 0 | 1.63 | 0 | 0 |
| background/Client/ClientWrite | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 43.3 |
| stream/Scheduler/CpuQueue | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0.528 |

| Mean commit in the primary, ms | alone | switches | consumers | copy | import | reports | index | logins | switchover |
|---|---|---|---|---|---|---|---|---|---|
| fastest 90%: append | 0.021 | 0.042 | 0.034 | 0.051 | 0.063 | 0.063 | 0.044 | 0.047 | 0.046 |
| fastest 90%: local_sync | 1.37 | 3.13 | 2.07 | 2.71 | 4.93 | 2.63 | 2.34 | 3.98 | 3.35 |
| fastest 90%: quorum | 2.04 | 2.95 | 3.33 | 3.23 | 5.52 | 3.2 | 4.54 | 7.42 | 3.23 |
| fastest 90%: apply | 1.11 | 2.91 | 2.42 | 2.85 | 29.4 | 3.52 | 3.36 | 4.38 | 3.16 |
| fastest 90%: wakeup | 0.568 | 1.87 | 1.44 | 1.85 | 2.94 | 2.68 | 1.73 | 1.82 | 2.15 |
| slowest 1%: append | 0.14 | 0.177 | 0.197 | 0.168 | 1.29 | 0.183 | 0.112 | 0.031 | 0.191 |
| slowest 1%: local_sync | 3.13 | 6.33 | 2.75 | 5.88 | 6.18 | 3.54 | 2.97 | 2.4 | 8.74 |
| slowest 1%: quorum | 4.25 | 5.24 | 7.68 | 5.74 | 7.89 | 7.96 | 13 | 57.7 | 5.12 |
| slowest 1%: apply | 6.68 | 10.1 | 11.2 | 9.49 | 97.8 | 27.5 | 6.65 | 4.32 | 8.73 |
| slowest 1%: wakeup | 1.48 | 3.01 | 1.62 | 2.85 | 1.12 | 2.35 | 1.73 | 0.817 | 3.66 |

| Primary's threads, cores | alone | switches | consumers | copy | import | reports | index | logins | switchover |
|---|---|---|---|---|---|---|---|---|---|
| all | 3.97 | 4.29 | 4.42 | 4.42 | 4.69 | 4.88 | 4.67 | 3.9 | 3.84 |
| all, us per commit | 75.1 | 77.5 | 71.9 | 81.5 | 156 | 102 | 79.7 | 83.6 | 91.4 |
| io | 0.025 | 0.015 | 0.001 | 0.001 | 0.001 | 0.64 | 0.006 | 0.001 | 0.118 |
| replay | 0.298 | 0.306 | 0.313 | 0.283 | 0.62 | 0.252 | 0.316 | 0.249 | 0.236 |
| replication | 0.162 | 0.17 | 0.21 | 0.197 | 0.183 | 0.184 | 0.206 | 0.182 | 0.169 |
| rocksdb:high | 0.1 | 0.063 | 0.077 | 0.092 | 0.26 | 0.068 | 0.097 | 0.082 | 0.015 |
| rocksdb:low | 0.035 | 0.115 | 0.086 | 0.303 | 0.271 | 0.407 | 0.36 | 0.279 | 0 |
| session | 3.18 | 3.48 | 3.58 | 3.29 | 3.22 | 3.19 | 3.54 | 2.99 | 2.95 |
| statistics | 0.021 | 0.02 | 0 | 0 | 0 | 0 | 0 | 0 | 0.196 |
| wal-flush | 0.126 | 0.095 | 0.119 | 0.111 | 0.105 | 0.106 | 0.119 | 0.08 | 0.079 |
| replay, waiting for a core | 0.177 | 0.205 | 0.198 | 0.246 | 0.22 | 0.294 | 0.213 | 0.172 | 0.191 |
| replication, waiting for a core | 0.266 | 0.313 | 0.336 | 0.354 | 0.39 | 0.432 | 0.366 | 0.321 | 0.334 |
| rocksdb:high, waiting for a core | 0.022 | 0.014 | 0.023 | 0.024 | 0.094 | 0.031 | 0.02 | 0.017 | 0.003 |
| session, waiting for a core | 2.36 | 2.77 | 2.85 | 3.04 | 2.97 | 3.31 | 2.89 | 2.61 | 2.6 |
| wal-flush, waiting for a core | 0.192 | 0.175 | 0.181 | 0.177 | 0.17 | 0.2 | 0.202 | 0.164 | 0.155 |
| rocksdb:low, waiting for a core | 0.007 | 0.04 | 0.017 | 0.11 | 0.085 | 0.12 | 0.067 | 0.066 | 0 |
| io, waiting for a core | 0.009 | 0.019 | 0.001 | 0.002 | 0.002 | 0.475 | 0.005 | 0.002 | 0.19 |
| statistics, waiting for a core | 0.011 | 0.016 | 0 | 0 | 0 | 0 | 0 | 0 | 0.128 |

| Primary's machine | alone | switches | consumers | copy | import | reports | index | logins | switchover |
|---|---|---|---|---|---|---|---|---|---|
| user cores | 3.44 | 3.76 | 3.86 | 3.8 | 3.94 | 4.15 | 4.04 | 3.33 | 3.28 |
| system cores | 1.39 | 1.2 | 1.27 | 1.28 | 1.25 | 1.34 | 1.22 | 1.15 | 1.16 |
| interrupt cores | 0.217 | 0.23 | 0.236 | 0.223 | 0.26 | 0.216 | 0.215 | 0.218 | 0.243 |
| idle cores | 2.22 | 1.49 | 1.77 | 1.52 | 1.18 | 1.39 | 1.81 | 1.54 | 1.82 |
| I/O wait cores | 0.335 | 0.249 | 0.304 | 0.257 | 0.187 | 0.222 | 0.281 | 0.224 | 0.225 |
| stolen cores | 0.223 | 0.825 | 0.261 | 0.657 | 1 | 0.448 | 0.09 | 1.32 | 1.09 |
| received MB/s | 13 | 12.9 | 14.5 | 12.7 | 7.4 | 11.2 | 13.6 | 10.9 | 10.7 |
| disk MB/s | 35.6 | 44.6 | 64.7 | 75.8 | 99.3 | 66.1 | 95.1 | 57.4 | 43.7 |
| disk reads/s | 25.4 | 0.767 | 19.8 | 24.3 | 11.4 | 0 | 0 | 7.1 | 14.7 |
| disk writes/s | 3,592 | 2,325 | 3,246 | 2,758 | 1,832 | 2,862 | 3,342 | 2,066 | 2,037 |

| Machines, whole run | client 0 | client 1 | client 2 | host 1 | host 2 | host 3 | host 4 |
|---|---|---|---|---|---|---|---|
| user cores | 0.786 | 0.763 | 0.794 | 3.58 | 1.12 | 0.903 | 0.846 |
| system cores | 1.34 | 1.11 | 1.31 | 1.2 | 0.771 | 0.693 | 0.609 |
| interrupt cores | 0.643 | 0.565 | 0.669 | 0.22 | 0.158 | 0.134 | 0.118 |
| idle cores | 3.85 | 5.04 | 4.58 | 1.85 | 4.5 | 5.25 | 5.45 |
| I/O wait cores | 0 | 0 | 0 | 0.252 | 0.288 | 0.323 | 0.293 |
| stolen cores | 1.25 | 0.357 | 0.705 | 0.669 | 1.12 | 0.622 | 0.639 |
| received MB/s | 77.5 | 61.9 | 61.7 | 12.5 | 18 | 18.3 | 18.2 |
| disk MB/s | 0.003 | 0.004 | 0.003 | 61 | 57.7 | 58.7 | 57.8 |
| disk reads/s | 0.192 | 0.233 | 0.175 | 10.4 | 15.2 | 10.9 | 10.3 |
| disk writes/s | 0.133 | 0.158 | 0.133 | 2,565 | 1,358 | 1,651 | 1,465 |
| gateway, cores | 1.15 | 1.1 | 1.31 |  |  |  |  |
| load generator, cores | 0.805 | 0.843 | 0.991 |  |  |  |  |
| gateway, waiting for a core | 0.866 | 0.435 | 0.798 |  |  |  |  |
| load generator, waiting for a core | 0.53 | 0.328 | 0.45 |  |  |  |  |
| node1, cores |  |  |  | 4.15 |  |  |  |
| node1, waiting for a core |  |  |  | 3.57 |  |  |  |
| node2, cores |  |  |  |  | 1.43 |  |  |
| node2, waiting for a core |  |  |  |  | 0.325 |  |  |
| node3, cores |  |  |  |  |  | 1.2 |  |
| node3, waiting for a core |  |  |  |  |  | 0.049 |  |
| node4, cores |  |  |  |  |  |  | 1.11 |
| node4, waiting for a core |  |  |  |  |  |  | 0.041 |

The p99 by client machine was 50.0 s, 8.9 s and 15.2 s.

## Where the time went

The machines mostly waited. In `alone`, a transaction spent 20.6 ms between its first message and its response on the
primary, and had a thread for 0.09 ms of that.

| Wait | `alone`, ms | `consumers`, ms | What it is |
|---|---|---|---|
| For the client | 13.2 | 13.9 | The six gaps inside a basket, about 7 ms each. The idle round trip and a sync together took 2.65 ms. |
| Sync, quorum and replay | 4.4 | 8.4 | With the wakeup, the fastest 90% of commits took 5.1 and 9.3 ms: 1.9 and 3.5 times that limit. |
| For a session thread | 2.9 | 5.0 | 32 and 55 times the time on a thread |
| Row locks and earlier commits | 0.04 | 0.09 | Reservations have removed the hot row. |

1. **The pools were the first limit, through latency.** A client machine has 800 sessions for 20,000/s, so it falls
   behind once a transaction takes 40 ms on average. The slowest 1% of `alone` took 71 ms, after waiting 19 s for a
   session. The load generators used 0.8-1.0 of 8 cores, on machines with at least 3.8 idle.
2. **The last ones were last because of one machine.** Client 0 had 1.25 stolen cores against 0.36 and 0.71, four
   consumers against three, and the side loads' clients. Its p99 was 3-6 times the others'. The run cannot separate these
   causes. The consumers' median lag was 16-44 ms and their p99 7-21 s, so some of them fell behind; which
   ones was not recorded.
3. **The primary's threads waited for cores while cores were idle.** It used 3.8-4.9 cores, at 72-78 us per commit without
   side loads, and 1.2-2.2 cores idled. Session threads nevertheless spent 2.4-3.3 cores' time in the kernel's run queue.
   So did the threads that every commit passes, for longer than they ran in the case of replication (0.27 against 0.16 in
   `alone`) and the flusher (0.19 against 0.13). This probably inflates every phase of a commit.
   Whether the cause is the kernel's placement of woken threads or the wakeup of idle virtual cores is unknown.
4. **The import is the worst side load.** `apply` rose from 2.4 to 29 ms for the fastest 90%, and to 98 ms for the
   slowest 1%, behind 55,000 rows/s with eight indexes. Replay had 0.62 of a core and waited 0.22 for one.
5. Reports doubled `CpuQueue`, to 10 ms. In `logins`, the slowest 1% of commits waited 58 ms for the quorum, but that
   phase also had the most steal, 1.3 cores.

By these figures, less CPU time per commit alone would probably not hold the rate. First come the run queue on the
primary, admission by replay cost, and then the 7 ms between two statements, which needs timestamps in the gateway.

## Faults of the benchmark

- **The limit is invalid.** `ceiling_server` ran without gateways, one for each client machine, on the guess that a third
  of the packets would not saturate a VM. Its p99 was 544 ms. It now accepts gateways' links, and runs on the
  primary's host. That has run only on one machine.
- Sent bytes were summed over all interfaces, and came to three times the received ones, so the tables omit them. The
  busiest interface now counts.
- The report explained the slowest transaction, which under a backlog is merely the last. It now takes the longest
  attempt, and gives the consumers' lag by machine.

The next run should use 40,000/s or more sessions, so that each phase starts without a backlog.

## Second run, at 40,000/s

The first run saturated its clients, and its limit was invalid. This one asks where the time goes at a lower rate, after
admission by replay cost: commit 14bbea7, `--rate 40000`, other VMs with under 5% steal. It had no violation in 5,690,054
commits.

| Clients | limit | alone | switches | consumers | copy | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| commits/s | 39,940 | 41,082 | 40,058 | 39,925 | 39,236 | 33,347 | 35,030 | 37,551 | 37,730 | 30,491 |
| p50, ms | 5.68 | 75.5 | 91.9 | 37 | 123 | 1,388 | 2,888 | 3,576 | 4,929 | 7,496 |
| p99, ms | 32.6 | 990 | 1,306 | 624 | 1,286 | 3,737 | 5,143 | 5,775 | 7,491 | 9,097 |
| p99.9, ms | 37.6 | 1,084 | 1,406 | 775 | 1,494 | 3,990 | 5,245 | 5,911 | 7,756 | 9,204 |
| maximum, ms | 43.4 | 1,145 | 1,452 | 832 | 1,620 | 4,122 | 5,289 | 5,973 | 7,900 | 9,240 |
| order p50, ms | 23.3 | 116 | 134 | 103 | 169 | 1,449 | 2,958 | 3,634 | 5,017 | 7,561 |
| order p99, ms | 35.5 | 1,054 | 1,374 | 672 | 1,362 | 3,822 | 5,225 | 5,852 | 7,580 | 9,147 |
| scan p50, ms | 5.12 | 32.9 | 42.3 | 28.2 | 69.8 | 1,357 | 2,852 | 3,541 | 4,914 | 7,470 |
| scan p99, ms | 8.47 | 963 | 1,280 | 562 | 1,247 | 3,731 | 5,126 | 5,750 | 7,460 | 9,055 |
| round trip and sync, ms | 2.16 | | | | | | | | | |
| errors | | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| mode switches | | | 24 | | | | | | | |
| consumers' p50 lag, ms | | | | 11.3 | 12.3 | 18.7 | 11.7 | 11.6 | 12 | 11.1 |
| consumers' p99 lag, ms | | | | 43.4 | 30.9 | 44.2 | 29.9 | 34.3 | 31.6 | 28 |
| finished copies | | | | | 4 | | | | | |
| imported rows | | | | | | 227,000 | | | | |
| imported rows/s | | | | | | 22,253 | | | | |
| finished reports | | | | | | | 0 | | | |
| finished index builds | | | | | | | | 0 | | |
| index build, s | | | | | | | | 9.97 | | |
| logins, s | | | | | | | | | 3.43 | |
| switchover, s | | | | | | | | | | 3.67 |

| Mean latency, ms | alone | switches | consumers | copy | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fastest 90%: waiting for a session | 115 | 151 | 9.99 | 194 | 1,241 | 2,925 | 3,670 | 4,365 | 6,676 |
| fastest 90%: earlier statements | 21.8 | 24.6 | 20.9 | 26.2 | 27.9 | 32 | 28.6 | 30.5 | 32.4 |
| fastest 90%: committing statement | 26.8 | 29.1 | 25.3 | 30 | 42.8 | 35.2 | 32 | 35.6 | 35.5 |
| slowest 1%: waiting for a session | 955 | 1,249 | 588 | 1,297 | 3,800 | 5,094 | 5,755 | 7,533 | 9,054 |
| slowest 1%: earlier statements | 58.7 | 71.6 | 65.8 | 52.2 | 39.5 | 69.5 | 46.8 | 56.2 | 53 |
| slowest 1%: committing statement | 26.7 | 31.7 | 32.6 | 42.8 | 39.5 | 32.7 | 33.1 | 39.9 | 31.1 |

| Primary's sessions, us per commit | alone | switches | consumers | copy | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| transaction/CPU/Cpu | 174 | 165 | 177 | 157 | 192 | 171 | 163 | 155 | 188 |
| transaction/Client/ClientRead | 16,120 | 18,937 | 16,264 | 20,113 | 19,916 | 22,959 | 21,940 | 22,104 | 24,045 |
| transaction/IO/WalSync | 2,562 | 2,847 | 2,127 | 1,637 | 1,955 | 2,145 | 2,042 | 2,492 | 1,344 |
| transaction/IPC/CommitDependency | 78.6 | 71.4 | 94.7 | 81.7 | 158 | 88.2 | 109 | 122 | 113 |
| transaction/IPC/SyncRep | 1,515 | 1,987 | 2,672 | 3,122 | 3,459 | 2,815 | 2,832 | 2,207 | 2,917 |
| transaction/IPC/WalApply | 5,419 | 5,092 | 5,906 | 4,917 | 12,345 | 5,599 | 11,373 | 7,339 | 6,838 |
| transaction/Lock/tuple | 10 | 47.7 | 43.8 | 10.3 | 90.5 | 12.5 | 48.5 | 84.8 | 90.3 |
| transaction/Scheduler/CpuQueue | 15,069 | 13,955 | 12,636 | 13,403 | 16,042 | 18,441 | 15,218 | 13,729 | 17,345 |
| stream/Client/WalSenderWaitForWal | 0 | 2.75 | 0 | 0 | 0 | 0 | 0 | 0 | 58.6 |
| background/CPU/Cpu | 0 | 0 | 0 | 0 | 13.4 | 24.4 | 12.4 | 0 | 0 |
| background/IPC/WalApply | 0 | 0 | 0 | 0 | 1.97 | 0 | 7.08 | 0 | 0 |
| background/Scheduler/Admission | 0 | 0 | 0 | 0 | 7.88 | 0 | 0 | 0 | 0 |
| background/Scheduler/CpuQueue | 0 | 0 | 0 | 0 | 1.93 | 0 | 1.61 | 0 | 0 |
| transaction/Scheduler/Admission | 0 | 0 | 0 | 0 | 103 | 0 | 0 | 0 | 0 |
| background/IO/IoPool | 0 | 0 | 0 | 0 | 0 | 2.8 | 0 | 0 | 0 |
| background/IO/WalSync | 0 | 0 | 0 | 0 | 0 | 0 | 1.55 | 0 | 0 |
| background/IPC/SyncRep | 0 | 0 | 0 | 0 | 0 | 0 | 4.04 | 0 | 0 |
| transaction/Timeout/PgSleep | 0 | 0 | 0 | 0 | 0 | 0 | 1.95 | 0 | 0 |
| stream/CPU/Cpu | 0 | 0.281 | 0 | 0 | 0 | 0 | 0 | 0 | 22.9 |
| stream/Scheduler/CpuQueue | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 9.02 |

| Mean commit in the primary, ms | alone | switches | consumers | copy | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fastest 90%: append | 0.054 | 0.061 | 0.048 | 0.049 | 0.08 | 0.061 | 0.053 | 0.068 | 0.077 |
| fastest 90%: local_sync | 2.08 | 2.49 | 2.14 | 2.33 | 3.33 | 2.63 | 2.32 | 2.3 | 2.48 |
| fastest 90%: quorum | 2.89 | 2.93 | 2.79 | 3.07 | 3.2 | 2.9 | 2.91 | 3.06 | 3.01 |
| fastest 90%: apply | 3.44 | 3.78 | 3.25 | 3.4 | 13.3 | 4.61 | 4.38 | 4.66 | 5.1 |
| fastest 90%: wakeup | 3.52 | 3.83 | 3.04 | 3.99 | 4.39 | 4.77 | 4.44 | 4.09 | 5.86 |
| slowest 1%: append | 0.128 | 0.115 | 0.091 | 0.102 | 14.8 | 0.57 | 0.3 | 0.166 | 0.118 |
| slowest 1%: local_sync | 2.54 | 4.04 | 2.6 | 3.57 | 5.24 | 2.7 | 3.64 | 3.2 | 3.35 |
| slowest 1%: quorum | 4.62 | 4.22 | 4.06 | 4.51 | 2.86 | 2 | 3.56 | 4.38 | 4 |
| slowest 1%: apply | 13 | 12 | 19.5 | 11.7 | 45.8 | 56 | 11.6 | 12.4 | 10.7 |
| slowest 1%: wakeup | 4.3 | 4.56 | 3.65 | 4.37 | 3.5 | 4.05 | 5.54 | 4.54 | 6.91 |

| Primary's threads, cores | alone | switches | consumers | copy | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 4.45 | 4.68 | 4.37 | 4.74 | 5.46 | 5.29 | 4.99 | 5.09 | 5.18 |
| all, us per commit | 108 | 117 | 110 | 121 | 164 | 151 | 133 | 135 | 170 |
| replay | 0.328 | 0.327 | 0.332 | 0.337 | 0.49 | 0.332 | 0.346 | 0.32 | 0.248 |
| replication | 0.168 | 0.184 | 0.223 | 0.219 | 0.207 | 0.21 | 0.232 | 0.213 | 0.199 |
| rocksdb:high | 0.075 | 0.086 | 0.092 | 0.079 | 0.19 | 0.108 | 0.16 | 0.024 | 0.072 |
| session | 3.74 | 3.68 | 3.59 | 3.77 | 3.82 | 3.97 | 3.94 | 3.57 | 3.18 |
| wal-flush | 0.104 | 0.116 | 0.106 | 0.107 | 0.139 | 0.109 | 0.106 | 0.103 | 0.093 |
| replay, waiting for a core | 0.279 | 0.283 | 0.297 | 0.278 | 0.286 | 0.302 | 0.295 | 0.32 | 0.311 |
| replication, waiting for a core | 0.408 | 0.41 | 0.421 | 0.422 | 0.476 | 0.474 | 0.426 | 0.463 | 0.45 |
| rocksdb:high, waiting for a core | 0.02 | 0.021 | 0.027 | 0.02 | 0.095 | 0.046 | 0.049 | 0.006 | 0.02 |
| session, waiting for a core | 3.06 | 3.09 | 3.18 | 3.04 | 3.13 | 3.04 | 2.97 | 3.18 | 3.15 |
| timer, waiting for a core | 0.026 | 0.025 | 0.024 | 0.027 | 0.039 | 0.03 | 0.024 | 0.031 | 0.036 |
| wal-flush, waiting for a core | 0.209 | 0.201 | 0.179 | 0.182 | 0.223 | 0.188 | 0.182 | 0.195 | 0.192 |
| rocksdb:low | 0 | 0.214 | 0 | 0.183 | 0.578 | 0.336 | 0 | 0.825 | 0.895 |
| statistics | 0 | 0.026 | 0 | 0 | 0 | 0 | 0 | 0 | 0.283 |
| rocksdb:low, waiting for a core | 0 | 0.077 | 0 | 0.047 | 0.161 | 0.081 | 0 | 0.075 | 0.103 |
| io | 0.001 | 0.014 | 0.002 | 0.002 | 0.003 | 0.192 | 0.006 | 0.003 | 0.137 |
| io, waiting for a core | 0.002 | 0.015 | 0.002 | 0.002 | 0.003 | 0.123 | 0.004 | 0.002 | 0.202 |
| key-filter | 0.003 | 0.006 | 0.005 | 0.01 | 0.007 | 0.004 | 0.188 | 0.007 | 0.004 |
| key-filter, waiting for a core | 0.002 | 0.004 | 0.003 | 0.004 | 0.006 | 0.003 | 0.033 | 0.002 | 0.008 |
| hot-set-loader | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0.024 |
| hot-set-server | 0.002 | 0.002 | 0.002 | 0.002 | 0.001 | 0.002 | 0.002 | 0.002 | 0.022 |
| hot-set-loader, waiting for a core | 0.002 | 0.004 | 0.003 | 0.002 | 0.003 | 0.003 | 0.002 | 0.002 | 0.022 |
| hot-set-server, waiting for a core | 0.002 | 0.002 | 0.005 | 0.004 | 0.003 | 0.004 | 0.004 | 0.003 | 0.034 |
| statistics, waiting for a core | 0 | 0.016 | 0 | 0 | 0 | 0 | 0 | 0 | 0.232 |

| Primary's machine | alone | switches | consumers | copy | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| user cores | 4.06 | 4.23 | 3.95 | 4.34 | 4.88 | 4.76 | 4.55 | 4.64 | 4.52 |
| system cores | 1.44 | 1.47 | 1.62 | 1.44 | 1.46 | 1.48 | 1.37 | 1.4 | 1.52 |
| interrupt cores | 0.272 | 0.264 | 0.284 | 0.246 | 0.222 | 0.239 | 0.229 | 0.24 | 0.254 |
| idle cores | 1.59 | 1.52 | 1.59 | 1.37 | 1.02 | 1.01 | 1.27 | 1.19 | 1.31 |
| I/O wait cores | 0.31 | 0.266 | 0.3 | 0.259 | 0.177 | 0.207 | 0.241 | 0.237 | 0.18 |
| stolen cores | 0.042 | 0.042 | 0.032 | 0.12 | 0.08 | 0.175 | 0.144 | 0.133 | 0.081 |
| sent MB/s | 19.5 | 32.3 | 37 | 36.3 | 48.1 | 32.9 | 41.5 | 35.1 | 76.7 |
| received MB/s | 9.89 | 9.45 | 9.69 | 9.23 | 7.76 | 8.11 | 8.76 | 8.73 | 7.81 |
| disk MB/s | 27 | 42.2 | 41.5 | 48.3 | 68.1 | 60.9 | 44.7 | 55.8 | 65.4 |
| disk reads/s | 25.9 | 9.2 | 8.35 | 20.6 | 29.3 | 13.4 | 0.1 | 0.8 | 10.1 |
| disk writes/s | 2,744 | 2,672 | 2,890 | 2,709 | 2,278 | 2,651 | 2,734 | 2,864 | 2,553 |

| Machines, whole run | client 0 | client 1 | client 2 | node0 | node1 | node2 | node3 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| user cores | 1.08 | 0.795 | 0.75 | 1.36 | 1.01 | 1.07 | 4.19 |
| system cores | 1.4 | 1.1 | 1.06 | 0.815 | 0.568 | 0.702 | 1.42 |
| interrupt cores | 0.654 | 0.555 | 0.522 | 0.17 | 0.106 | 0.135 | 0.246 |
| idle cores | 4.39 | 4.94 | 5.4 | 5.06 | 6.02 | 5.52 | 1.61 |
| I/O wait cores | 0 | 0 | 0 | 0.374 | 0.191 | 0.368 | 0.255 |
| stolen cores | 0.281 | 0.395 | 0.064 | 0.099 | 0.069 | 0.177 | 0.075 |
| sent MB/s | 3.06 | 3.17 | 3.34 | 77.4 | 41.4 | 41.4 | 33 |
| received MB/s | 67.2 | 43.1 | 43.1 | 12.8 | 12.9 | 12.9 | 9.17 |
| disk MB/s | 0.001 | 0.005 | 0.005 | 50.5 | 46.6 | 46.9 | 49.5 |
| disk reads/s | 0.017 | 0.208 | 0.325 | 13.4 | 13.6 | 13.3 | 12.2 |
| disk writes/s | 0.125 | 0.142 | 0.142 | 1,911 | 1,518 | 1,654 | 2,640 |
| gateway, cores | 1.32 | 1.07 | 0.998 | | | | |
| load generator, cores | 0.933 | 0.84 | 0.811 | | | | |
| gateway, waiting for a core | 0.636 | 0.375 | 0.268 | | | | |
| load generator, waiting for a core | 0.429 | 0.294 | 0.232 | | | | |
| node1, cores | | | | 1.71 | | | |
| node1, waiting for a core | | | | 0.317 | | | |
| node2, cores | | | | | 1.27 | | |
| node2, waiting for a core | | | | | 0.021 | | |
| node3, cores | | | | | | 1.36 | |
| node3, waiting for a core | | | | | | 0.028 | |
| node4, cores | | | | | | | 4.64 |
| node4, waiting for a core | | | | | | | 4.03 |

- alone: the longest attempt took 206 ms, at 8.3 s. Mean sessions in that second: transaction/Client/ClientRead 834, transaction/Scheduler/CpuQueue 604, transaction/IPC/WalApply 300
- switches: the longest attempt took 244 ms, at 24.2 s. Mean sessions in that second: transaction/Client/ClientRead 1,061, transaction/Scheduler/CpuQueue 447, transaction/IPC/WalApply 311
- consumers: the longest attempt took 220 ms, at 55.9 s. Mean sessions in that second: transaction/Client/ClientRead 733, transaction/IPC/WalApply 309, transaction/Scheduler/CpuQueue 213
- copy: the longest attempt took 211 ms, at 65.9 s. Mean sessions in that second: transaction/Client/ClientRead 480, transaction/IPC/SyncRep 309, transaction/Scheduler/CpuQueue 124
- import: the longest attempt took 305 ms, at 73.0 s. Mean sessions in that second: transaction/Client/ClientRead 576, transaction/IPC/WalApply 356, transaction/Scheduler/CpuQueue 305
- reports: the longest attempt took 286 ms, at 82.3 s. Mean sessions in that second: transaction/Client/ClientRead 1,462, transaction/Scheduler/CpuQueue 1,124, transaction/IPC/SyncRep 285
- index: the longest attempt took 299 ms, at 92.1 s. Mean sessions in that second: transaction/Client/ClientRead 1,254, transaction/IPC/WalApply 799, transaction/Scheduler/CpuQueue 470
- logins: the longest attempt took 243 ms, at 107.7 s. Mean sessions in that second: transaction/Client/ClientRead 898, transaction/IPC/WalApply 422, transaction/Scheduler/CpuQueue 323
- switchover: the longest attempt took 749 ms, at 113.8 s. Mean sessions in that second: stream/Client/WalSenderWaitForWal 3.16, stream/Scheduler/CpuQueue 0.429, stream/CPU/Cpu 0.143
- p99 by client machine, ms: 8,927, 7,869, 5,913
- p99 lag of its consumers, ms: 39.4, 43, 34

- **The primary saturated at 40,000/s.** It needed 108 us per commit, against 75 in the first run. Replay's cost per commit
  rose by the same factor of 1.4, which suggests a slower processor, but the two commits were not compared on one machine.
- **The CPU queue is the largest wait in the server,** at 13-18 ms per commit. Session threads again spent three cores' time
  runnable while 1.0-1.6 cores idled, now with almost no steal. So steal does not explain that; its cause is still unknown.
- **Admission bounded the import's effect on commits:** the slowest 1% waited 46 ms for replay, against 98 ms, and the import
  ran at 22,000 rows/s instead of 55,000. No attempt took over 305 ms outside the switchover. The rest of the latency is the
  clients' backlog, which a saturated primary cannot work off.

## Third run

Questions: what have the changes since ebcbfb4 gained on the same VMs, where does the time go now, and do the load and the
zone losses hold at full size with the disk ledger? All need separate disks and a real round trip, so the setup is the same.

### Before and after, unthrottled

The reserved basket mix from 2,400 sessions through gateways, without a consumer, for 10 s on a new cluster each time. The
tables were not checked. A first series ran only the new build, because the old load generator refused an option.

| Build | Commits/s | Primary, us per commit | Steal on the primary |
|---|---|---|---|
| 9dc7c00, first series | 78,298 | 61 | 0% |
| ebcbfb4 | 41,235 | 90 | 27% |
| 9dc7c00 | 60,022 | 71 | 11% |
| ebcbfb4 | 49,772 | 85 | 16% |
| 9dc7c00 | 54,872 | 76 | 15% |

Only the last pair has equal steal, and gains 10%.

### Why threads wait while cores idle

These guests boot with `sched_vcpu_pack=15`, which by its name keeps threads on few virtual cores; its source was not
available. On an earlier set of VMs, with ebcbfb4 and the same load, the threads were pinned from outside, in three
alternating runs of 4 s:

| Affinity | Commits/s |
|---|---|
| None | 67,200-71,200 |
| Session thread i on core i | 73,900-74,500 |
| Sessions pinned to six cores, replay to one, and replication and the flusher to one | 73,300-78,200 |
| Sessions free on six cores, and the other three threads on two | 57,800-66,200 |

So placement costs about 8%. The server does not pin its threads, because a host can have twenty nodes.

### The peak day at 45,000/s

One run of 9dc7c00 with `--phase-seconds 10` and cached data. It had no violation in 6,454,550 commits.

| Clients | limit | alone | switches | consumers | copy | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| commits/s | 44,936 | 62,386 | 43,428 | 50,667 | 45,143 | 44,488 | 45,382 | 45,152 | 45,032 | 39,966 |
| p50, ms | 8.89 | 2,202 | 787 | 19.4 | 16.7 | 135 | 38.9 | 25.7 | 16 | 587 |
| p99, ms | 146 | 5,716 | 3,008 | 2,110 | 102 | 584 | 288 | 265 | 126 | 1,367 |
| p99.9, ms | 184 | 5,852 | 3,148 | 2,311 | 122 | 644 | 332 | 310 | 148 | 1,450 |
| maximum, ms | 213 | 5,946 | 3,241 | 2,404 | 147 | 692 | 367 | 349 | 172 | 1,495 |
| order p50, ms | 15.5 | 2,245 | 851 | 43.9 | 52.6 | 181 | 101 | 59.9 | 36.3 | 667 |
| order p99, ms | 172 | 5,774 | 3,045 | 2,150 | 114 | 622 | 320 | 295 | 140 | 1,411 |
| scan p50, ms | 4.08 | 2,177 | 768 | 11.5 | 13.1 | 104 | 27.4 | 16.6 | 9.43 | 553 |
| scan p99, ms | 67.2 | 5,699 | 2,963 | 2,087 | 35.1 | 547 | 232 | 210 | 52.6 | 1,323 |
| round trip and sync, ms | 2.07 | | | | | | | | | |
| errors | | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| mode switches | | | 26 | | | | | | | |
| consumers' p50 lag, ms | | | | 9.02 | 7.94 | 14.4 | 8.6 | 8.36 | 3.44 | 7.58 |
| consumers' p99 lag, ms | | | | 689 | 92.9 | 56.4 | 45 | 47.8 | 15.8 | 26 |
| finished copies | | | | | 4 | | | | | |
| imported rows | | | | | | 372,000 | | | | |
| imported rows/s | | | | | | 36,796 | | | | |
| finished reports | | | | | | | 0 | | | |
| finished index builds | | | | | | | | 0 | | |
| index build, s | | | | | | | | 9.89 | | |
| logins, s | | | | | | | | | 2.89 | |
| switchover, s | | | | | | | | | | 3.14 |

| Mean latency, ms | alone | switches | consumers | copy | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fastest 90%: waiting for a session | 1,970 | 727 | 108 | 0.234 | 105 | 7.93 | 6.92 | 0.958 | 434 |
| fastest 90%: earlier statements | 16.2 | 21.7 | 10 | 6.96 | 19.8 | 18.1 | 11.6 | 5.01 | 21.7 |
| fastest 90%: committing statement | 16.7 | 25.4 | 11.3 | 13.1 | 29.5 | 22.4 | 16.2 | 11.5 | 22.6 |
| slowest 1%: waiting for a session | 5,732 | 3,000 | 2,166 | 1.8 | 505 | 191 | 162 | 9.44 | 1,294 |
| slowest 1%: earlier statements | 32.5 | 45.1 | 24.1 | 84.9 | 75.2 | 93.2 | 94.5 | 98.1 | 81.7 |
| slowest 1%: committing statement | 21.1 | 28.3 | 17.5 | 24.9 | 32.9 | 26.4 | 31.2 | 28.9 | 27 |

| Primary's sessions, us per commit | alone | switches | consumers | copy | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| transaction/CPU/Cpu | 123 | 140 | 107 | 125 | 157 | 147 | 130 | 104 | 127 |
| transaction/Client/ClientRead | 14,294 | 18,389 | 9,117 | 10,893 | 15,423 | 15,044 | 10,999 | 8,341 | 17,040 |
| transaction/IO/WalSync | 1,702 | 4,514 | 1,773 | 1,484 | 2,282 | 2,122 | 838 | 716 | 1,202 |
| transaction/IPC/CommitDependency | 53 | 83.9 | 37.1 | 42 | 96.1 | 51.6 | 50 | 50 | 43.1 |
| transaction/IPC/SyncRep | 2,226 | 2,587 | 1,668 | 2,171 | 1,968 | 1,559 | 2,542 | 1,959 | 1,140 |
| transaction/IPC/WalApply | 1,893 | 2,520 | 1,330 | 2,094 | 9,586 | 1,798 | 2,314 | 2,181 | 1,863 |
| transaction/Lock/tuple | 50 | 39.1 | 38.7 | 46.4 | 146 | 15.5 | 51 | 2.34 | 9.2 |
| transaction/Scheduler/CpuQueue | 6,831 | 8,564 | 5,237 | 4,515 | 11,321 | 11,363 | 6,682 | 3,908 | 10,657 |
| stream/CPU/Cpu | 0 | 1.4 | 0 | 0 | 0 | 0 | 0 | 0 | 18.3 |
| stream/Client/WalSenderWaitForWal | 0 | 1.89 | 0 | 0 | 0 | 0 | 0 | 0 | 33.6 |
| background/CPU/Cpu | 0 | 0 | 0 | 0 | 6.72 | 8.03 | 12.8 | 0 | 0 |
| background/IPC/SyncRep | 0 | 0 | 0 | 0 | 0.775 | 0 | 2.51 | 0 | 0 |
| background/Scheduler/Admission | 0 | 0 | 0 | 0 | 6.54 | 0 | 0 | 0 | 0 |
| background/Scheduler/CpuQueue | 0 | 0 | 0 | 0 | 2.84 | 0 | 0.641 | 0 | 0 |
| transaction/Scheduler/Admission | 0 | 0 | 0 | 0 | 90.8 | 0 | 0 | 0 | 0 |
| background/IO/IoPool | 0 | 0 | 0 | 0 | 0 | 14.3 | 0 | 0 | 0 |
| background/IO/WalSync | 0 | 0 | 0 | 0 | 0 | 0 | 2.48 | 0 | 0 |
| background/IPC/WalApply | 0 | 0 | 0 | 0 | 0 | 0 | 3.43 | 0 | 0 |
| stream/IPC/Other | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 9.34 |
| stream/Scheduler/CpuQueue | 0 | 0.267 | 0 | 0 | 0 | 0 | 0 | 0 | 6.75 |

| Mean commit in the primary, ms | alone | switches | consumers | copy | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fastest 90%: append | 0.039 | 0.057 | 0.033 | 0.035 | 0.087 | 0.066 | 0.051 | 0.028 | 0.037 |
| fastest 90%: local_sync | 1.43 | 3.47 | 1.19 | 1.77 | 2.06 | 1.69 | 1.45 | 1.01 | 1.46 |
| fastest 90%: quorum | 2 | 2.51 | 1.78 | 1.66 | 3.19 | 2.48 | 2.27 | 1.52 | 1.81 |
| fastest 90%: apply | 1.53 | 2.35 | 1.14 | 1.37 | 7.41 | 2.35 | 1.93 | 1.27 | 1.41 |
| fastest 90%: wakeup | 1.99 | 2.4 | 1.21 | 1.14 | 3.05 | 2.85 | 1.88 | 0.989 | 2.83 |
| slowest 1%: append | 0.75 | 0.556 | 0.299 | 0.211 | 12.6 | 0.542 | 0.285 | 0.103 | 0.192 |
| slowest 1%: local_sync | 2.45 | 21.5 | 1.86 | 2.45 | 2.78 | 3.2 | 3.23 | 1.46 | 3.63 |
| slowest 1%: quorum | 2.87 | 10.1 | 4.64 | 1.7 | 4.12 | 4.14 | 2.91 | 2.55 | 3.28 |
| slowest 1%: apply | 8.71 | 12 | 8.96 | 18.7 | 18.6 | 13.8 | 13.6 | 20.3 | 7.63 |
| slowest 1%: wakeup | 2.65 | 6.47 | 2.4 | 2.99 | 3.21 | 3.64 | 4.99 | 4.52 | 7.97 |

| Primary's threads, cores | alone | switches | consumers | copy | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 4.38 | 3.68 | 3.84 | 3.62 | 4.78 | 4.66 | 4.12 | 3.81 | 4.17 |
| all, us per commit | 70.3 | 84.8 | 75.8 | 80.3 | 107 | 103 | 91.2 | 84.6 | 104 |
| huge-pages | 0.046 | 0.04 | 0.028 | 0.024 | 0.036 | 0.043 | 0.039 | 0.039 | 0.041 |
| replay | 0.252 | 0.197 | 0.225 | 0.208 | 0.312 | 0.197 | 0.223 | 0.207 | 0.216 |
| replication | 0.2 | 0.19 | 0.245 | 0.239 | 0.248 | 0.218 | 0.238 | 0.232 | 0.24 |
| rocksdb:high | 0.078 | 0.065 | 0.064 | 0.063 | 0.208 | 0.063 | 0.087 | 0.039 | 0.057 |
| rocksdb:low | 0.043 | 0.247 | 0.29 | 0.261 | 0.819 | 0.616 | 0.547 | 0.68 | 0.022 |
| session | 3.61 | 2.8 | 2.82 | 2.68 | 2.94 | 2.7 | 2.79 | 2.35 | 3.08 |
| wal-flush | 0.129 | 0.091 | 0.137 | 0.117 | 0.116 | 0.13 | 0.129 | 0.132 | 0.129 |
| huge-pages, waiting for a core | 0.035 | 0.036 | 0.025 | 0.018 | 0.037 | 0.042 | 0.045 | 0.043 | 0.035 |
| replay, waiting for a core | 0.223 | 0.195 | 0.245 | 0.227 | 0.305 | 0.315 | 0.263 | 0.281 | 0.205 |
| replication, waiting for a core | 0.245 | 0.253 | 0.335 | 0.308 | 0.401 | 0.399 | 0.343 | 0.378 | 0.314 |
| session, waiting for a core | 3.06 | 2.95 | 3.35 | 3.14 | 3.64 | 3.82 | 3.37 | 3.4 | 3 |
| timer, waiting for a core | 0.022 | 0.032 | 0.019 | 0.016 | 0.028 | 0.022 | 0.018 | 0.015 | 0.017 |
| wal-flush, waiting for a core | 0.119 | 0.091 | 0.115 | 0.093 | 0.124 | 0.152 | 0.116 | 0.119 | 0.101 |
| key-filter | 0.004 | 0.021 | 0.004 | 0.002 | 0.004 | 0.003 | 0.003 | 0.006 | 0.004 |
| rocksdb:high, waiting for a core | 0.02 | 0.023 | 0.025 | 0.016 | 0.062 | 0.014 | 0.036 | 0.013 | 0.009 |
| rocksdb:low, waiting for a core | 0.018 | 0.068 | 0.077 | 0.089 | 0.192 | 0.169 | 0.167 | 0.149 | 0.01 |
| replay-helper | 0.001 | 0.001 | 0.001 | 0 | 0.064 | 0.003 | 0.001 | 0 | 0 |
| replay-helper, waiting for a core | 0.002 | 0.003 | 0.002 | 0 | 0.087 | 0.006 | 0.003 | 0.002 | 0 |
| io | 0.001 | 0.003 | 0.002 | 0.002 | 0.002 | 0.664 | 0.015 | 0.022 | 0.089 |
| io, waiting for a core | 0.002 | 0.002 | 0.003 | 0.001 | 0.003 | 0.406 | 0.008 | 0.041 | 0.145 |
| statistics | 0 | 0 | 0 | 0 | 0 | 0 | 0.016 | 0.073 | 0.224 |
| statistics, waiting for a core | 0 | 0 | 0 | 0 | 0 | 0 | 0.003 | 0.059 | 0.175 |
| hot-set-server | 0.003 | 0.002 | 0.002 | 0.003 | 0.003 | 0.003 | 0.003 | 0.004 | 0.023 |
| hot-set-server, waiting for a core | 0.004 | 0.004 | 0.003 | 0.004 | 0.006 | 0.006 | 0.003 | 0.006 | 0.028 |

| Primary's machine | alone | switches | consumers | copy | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| user cores | 3.88 | 3.11 | 3.3 | 3.11 | 4.26 | 4.02 | 3.51 | 3.18 | 3.45 |
| system cores | 1.34 | 1.28 | 1.66 | 1.59 | 1.3 | 1.54 | 1.62 | 1.8 | 1.56 |
| interrupt cores | 0.249 | 0.218 | 0.282 | 0.243 | 0.251 | 0.245 | 0.267 | 0.288 | 0.269 |
| idle cores | 1.59 | 1.36 | 2.1 | 1.94 | 1.47 | 1.6 | 1.96 | 2.13 | 1.88 |
| I/O wait cores | 0.276 | 0.229 | 0.331 | 0.306 | 0.244 | 0.251 | 0.31 | 0.339 | 0.284 |
| stolen cores | 0.366 | 1.56 | 0.048 | 0.551 | 0.219 | 0.05 | 0.056 | 0.011 | 0.283 |
| sent MB/s | 37.5 | 45.1 | 65.1 | 58.2 | 99.7 | 59.2 | 72.6 | 58.8 | 108 |
| received MB/s | 14.1 | 10.3 | 12.5 | 11.3 | 10.3 | 11 | 11.1 | 11.5 | 9.95 |
| disk MB/s | 37.5 | 37.1 | 68.5 | 60.9 | 118 | 72.2 | 88.3 | 93.8 | 47.2 |
| disk reads/s | 11.1 | 1.07 | 15.1 | 10.2 | 11.4 | 0.9 | 0.1 | 3.7 | 22.2 |
| disk writes/s | 3,702 | 2,124 | 4,328 | 3,195 | 3,216 | 3,980 | 4,087 | 4,815 | 3,633 |

| Machines, whole run | client 0 | client 1 | client 2 | node0 | node1 | node2 | node3 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| user cores | 0.799 | 0.851 | 0.701 | 3.24 | 1.27 | 0.869 | 0.876 |
| system cores | 1.27 | 1.25 | 1.07 | 1.43 | 0.902 | 0.633 | 0.635 |
| interrupt cores | 0.573 | 0.654 | 0.538 | 0.241 | 0.167 | 0.105 | 0.115 |
| idle cores | 4.82 | 4.61 | 5.26 | 2.06 | 3.66 | 5.86 | 5.58 |
| I/O wait cores | 0 | 0 | 0 | 0.274 | 0.3 | 0.181 | 0.326 |
| stolen cores | 0.376 | 0.491 | 0.25 | 0.506 | 1.62 | 0.266 | 0.414 |
| sent MB/s | 4.1 | 3.97 | 4.17 | 55.9 | 81.9 | 52.5 | 52.5 |
| received MB/s | 84.1 | 54.8 | 54.8 | 11.5 | 15.6 | 15.9 | 15.9 |
| disk MB/s | 2.84 | 0.009 | 0.018 | 63.4 | 54.9 | 60.3 | 59.6 |
| disk reads/s | 2.49 | 0.033 | 0.9 | 7.15 | 16.6 | 8.66 | 16.6 |
| disk writes/s | 1.25 | 0.1 | 0.1 | 3,341 | 1,223 | 2,168 | 1,998 |
| gateway, cores | 1.07 | 1.21 | 0.988 | | | | |
| load generator, cores | 0.87 | 0.943 | 0.833 | | | | |
| gateway, waiting for a core | 0.441 | 0.528 | 0.282 | | | | |
| load generator, waiting for a core | 0.361 | 0.416 | 0.262 | | | | |
| node1, cores | | | | 3.79 | | | |
| node1, waiting for a core | | | | 3.99 | | | |
| node2, cores | | | | | 1.65 | | |
| node2, waiting for a core | | | | | 0.469 | | |
| node3, cores | | | | | | 1.15 | |
| node3, waiting for a core | | | | | | 0.037 | |
| node4, cores | | | | | | | 1.14 |
| node4, waiting for a core | | | | | | | 0.037 |

- alone: the longest attempt took 194 ms, at 2.9 s. Mean sessions in that second: transaction/Client/ClientRead 935, transaction/Scheduler/CpuQueue 566, transaction/IO/WalSync 148
- switches: the longest attempt took 356 ms, at 36.6 s. Mean sessions in that second: transaction/Client/ClientRead 585, transaction/IPC/SyncRep 223, transaction/IO/WalSync 140
- consumers: the longest attempt took 156 ms, at 43.7 s. Mean sessions in that second: transaction/Client/ClientRead 1,064, transaction/Scheduler/CpuQueue 659, transaction/IPC/WalApply 318
- copy: the longest attempt took 147 ms, at 65.4 s. Mean sessions in that second: transaction/Client/ClientRead 953, transaction/Scheduler/CpuQueue 239, transaction/IPC/WalApply 177
- import: the longest attempt took 215 ms, at 76.2 s. Mean sessions in that second: transaction/Client/ClientRead 740, transaction/Scheduler/CpuQueue 608, transaction/IPC/WalApply 539
- reports: the longest attempt took 195 ms, at 85.0 s. Mean sessions in that second: transaction/Client/ClientRead 369, transaction/Scheduler/CpuQueue 206, transaction/IPC/SyncRep 104
- index: the longest attempt took 211 ms, at 91.5 s. Mean sessions in that second: transaction/Client/ClientRead 479, transaction/Scheduler/CpuQueue 220, transaction/IPC/SyncRep 99.2
- logins: the longest attempt took 166 ms, at 103.8 s. Mean sessions in that second: transaction/Client/ClientRead 750, transaction/IPC/WalApply 402, transaction/Scheduler/CpuQueue 282
- switchover: the longest attempt took 413 ms, at 113.3 s. Mean sessions in that second: transaction/Client/ClientRead 644, transaction/Scheduler/CpuQueue 249, transaction/IO/WalSync 47.9
- p99 by client machine, ms: 3,077, 5,503, 2,510
- p99 lag of its consumers, ms: 670, 30.3, 53.4

- **The rate held, and the latency did not.** A backlog from the warmup lasted into `alone`, and `switches` had 1.6 cores of
  steal. The later phases began without a backlog. `copy` and `logins` stayed under 200 ms, and the import, reports and the
  index build reached 349-692 ms. No single attempt took over 215 ms in them, so the rest is time in the clients' queue.
- **The limit is not usable:** the ceiling's own p99.9 was 184 ms, against 38 ms in the second run.
- The CPU queue is still the largest wait in the server, at 4-11 ms per commit. Outside it, a commit takes 5-8 ms for a
  round trip and sync of 2 ms.

## Thread placement, and a cheaper switchover

Does the placement of session threads, which gained 7-20% on one machine, also gain on separate ones? These are unthrottled runs of 10 s
with 2,400 sessions, cached data and checked results, in this order on the same VMs. 41e0678 adds the
placement, cheaper resumptions and the gateway's Unix socket to 4403c5f.

| Build | Commits/s | Primary, us each | Sessions waiting for a core, cores | Gateways, cores | Stolen on the primary, cores |
|---|---|---|---|---|---|
| 4403c5f | 68,233 | 79.9 | 2.56 | 1.21-1.40 | 0.02 |
| 41e0678 | 74,443 | 76.4 | 1.92 | 1.42-1.61 | 0.05 |
| 41e0678, `--unix-socket` | 61,287 | 92.7 | 1.86 | 0.99-1.07 | 0.16 |
| 4403c5f | 52,695 | 95.7 | 2.67 | 1.05-1.12 | 0.35 |
| 41e0678 | 57,550 | 98.3 | 1.83 | 1.18-1.41 | 0.26 |
| 41e0678, `--unix-socket` | 62,026 | 90.7 | 1.83 | 1.06-1.24 | 0.24 |

It gains 9% in both pairs, by filling idle cores. The same binary varies by 30% with its host's load, even at under 0.4 stolen
cores, so only neighboring runs compare. The socket saves a gateway about a fifth of its CPU time per transaction.

The whole day at 45,000/s on 41e0678 had no violation in 6,479,158 commits. The primary had 0.3-1.0 stolen cores.

| Clients | limit | alone | switches | consumers | backfill | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| commits/s | 45,044 | 44,941 | 45,031 | 44,962 | 44,987 | 42,489 | 43,915 | 48,548 | 45,074 | 45,070 |
| p50, ms | 6.17 | 27.9 | 34.2 | 24.5 | 27.2 | 188 | 987 | 303 | 81.6 | 21.3 |
| p99, ms | 34.5 | 143 | 200 | 132 | 220 | 1,120 | 1,541 | 1,175 | 319 | 155 |
| p99.9, ms | 40.6 | 172 | 250 | 167 | 293 | 1,279 | 1,597 | 1,310 | 359 | 220 |
| maximum, ms | 48.7 | 203 | 304 | 218 | 359 | 1,338 | 1,625 | 1,354 | 420 | 262 |
| order p50, ms | 22.3 | 87.3 | 89.9 | 82 | 87 | 234 | 1,048 | 356 | 123 | 54.9 |
| order p99, ms | 38 | 161 | 232 | 151 | 272 | 1,179 | 1,584 | 1,235 | 345 | 202 |
| scan p50, ms | 5.51 | 21.8 | 23 | 19.9 | 21.5 | 161 | 961 | 282 | 37.5 | 14.5 |
| scan p99, ms | 9.14 | 76.4 | 148 | 63.6 | 188 | 1,082 | 1,495 | 1,158 | 260 | 108 |
| round trip and sync, ms | 2.75 | | | | | | | | | |
| errors | | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| mode switches | | | 28 | | | | | | | |
| consumers' p50 lag, ms | | | | 11.7 | 12.1 | 17.1 | 13.4 | 14.1 | 13.8 | 13 |
| consumers' p99 lag, ms | | | | 24.4 | 34.2 | 44.7 | 31.3 | 33.5 | 25.8 | 28.5 |
| backfilled rows | | | | | 1,000,000 | | | | | |
| imported rows | | | | | | 308,000 | | | | |
| imported rows/s | | | | | | 30,622 | | | | |
| finished reports | | | | | | | 0 | | | |
| finished index builds | | | | | | | | 1 | | |
| index build, s | | | | | | | | 3.62 | | |
| logins, s | | | | | | | | | 3.04 | |
| switchover, s | | | | | | | | | | 3.16 |

| Primary's sessions, us per commit | alone | switches | consumers | backfill | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| transaction/CPU/Cpu | 113 | 124 | 131 | 108 | 133 | 131 | 124 | 127 | 97.9 |
| transaction/Client/ClientRead | 14,442 | 15,591 | 15,461 | 14,492 | 16,249 | 20,253 | 16,324 | 19,522 | 11,363 |
| transaction/IO/WalSync | 1,032 | 1,020 | 1,152 | 926 | 980 | 983 | 414 | 1,631 | 492 |
| transaction/IPC/CommitDependency | 70.6 | 83.6 | 68.3 | 99 | 228 | 80.3 | 122 | 102 | 54.8 |
| transaction/IPC/SyncRep | 4,537 | 4,017 | 4,250 | 3,350 | 4,769 | 4,492 | 6,759 | 4,941 | 3,309 |
| transaction/IPC/WalApply | 3,175 | 3,495 | 2,432 | 4,321 | 13,169 | 3,628 | 4,083 | 2,468 | 1,841 |
| transaction/Lock/tuple | 2.71 | 10.5 | 0.546 | 4.91 | 4.82 | 28.3 | 9.11 | 6.92 | 7.19 |
| transaction/Scheduler/CpuQueue | 5,727 | 7,275 | 5,674 | 5,322 | 9,331 | 13,064 | 7,784 | 9,793 | 5,544 |
| stream/CPU/Cpu | 0 | 1.1 | 0 | 0 | 0 | 0 | 0 | 0 | 7.03 |
| stream/Client/WalSenderWaitForWal | 0 | 2.12 | 0 | 0 | 0 | 0 | 0 | 0 | 33.8 |
| transaction/IPC/Other | 0 | 0 | 0.353 | 0.591 | 0 | 0 | 0 | 0 | 0 |
| background/CPU/Cpu | 0 | 0 | 0 | 0 | 6.58 | 14 | 4.53 | 0 | 0 |
| background/IPC/SyncRep | 0 | 0 | 0 | 0 | 0.894 | 0 | 0 | 0 | 0 |
| background/IPC/WalApply | 0 | 0 | 0 | 0 | 1.37 | 0 | 0 | 0 | 0 |
| background/Scheduler/Admission | 0 | 0 | 0 | 0 | 9.46 | 0 | 0.732 | 0 | 0 |
| transaction/Scheduler/Admission | 0 | 0 | 0 | 0 | 101 | 3.71 | 0 | 0 | 0 |
| background/IO/IoPool | 0 | 0 | 0 | 0 | 0 | 5.47 | 1.46 | 0 | 0 |
| background/Scheduler/CpuQueue | 0 | 0 | 0 | 0 | 0 | 1.53 | 0 | 0 | 0 |
| background/IO/DataFileRead | 0 | 0 | 0 | 0 | 0 | 0 | 0.892 | 0 | 0 |
| background/Lock/object | 0 | 0 | 0 | 0 | 0 | 0 | 0.882 | 0 | 0 |
| transaction/Lock/object | 0 | 0 | 0 | 0 | 0 | 0 | 31.7 | 0 | 0 |
| stream/IPC/Other | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 5.42 |
| stream/Scheduler/CpuQueue | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 14.6 |

| Mean commit in the primary, ms | alone | switches | consumers | backfill | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fastest 90%: append | 0.022 | 0.025 | 0.027 | 0.028 | 0.044 | 0.036 | 0.03 | 0.032 | 0.02 |
| fastest 90%: local_sync | 1.33 | 1.34 | 1.26 | 1.24 | 1.38 | 1.56 | 1.09 | 1.15 | 0.792 |
| fastest 90%: quorum | 4.47 | 3.88 | 3.75 | 3.79 | 5.02 | 4.07 | 4.71 | 4.62 | 3.56 |
| fastest 90%: apply | 2.36 | 2.54 | 2.21 | 2.57 | 9.98 | 2.69 | 2.74 | 2.37 | 1.79 |
| fastest 90%: wakeup | 1.69 | 1.92 | 1.59 | 1.81 | 2.73 | 3.26 | 2.48 | 2.52 | 1.29 |
| slowest 1%: append | 0.055 | 0.166 | 0.074 | 0.053 | 13.7 | 0.467 | 0.226 | 0.086 | 0.045 |
| slowest 1%: local_sync | 2.35 | 2.19 | 2.03 | 2.34 | 1.5 | 2.32 | 1.47 | 1.23 | 1.63 |
| slowest 1%: quorum | 8.33 | 7.49 | 8.08 | 2.86 | 6.08 | 7.29 | 9.37 | 8.46 | 6.91 |
| slowest 1%: apply | 9.69 | 11.2 | 9.78 | 62.3 | 24.8 | 9.61 | 10.2 | 9.15 | 11 |
| slowest 1%: wakeup | 3.45 | 3.56 | 3.62 | 1.94 | 2.53 | 4.31 | 3.45 | 4.05 | 3.64 |

The switchover's maximum fell from 1,495 to 262 ms. The old primary held new transactions for 53 ms, its successor accepted writes
about 15 ms later, and all 2,400 sessions had resumed after another 100 ms. The import and the reports took the rate below 45,000/s, and
their backlog lasted through the index build.

## Drills after the speed work

Do switchovers at 20,000/s now stay under 200 ms? Three of four had missed it, with 118-880 ms, and controls had taken 84-171 ms
(1-13% steal); another set had 43-202, 109-194 and 398-486 ms (1-3%). This is c4dfa25 on new VMs, with a round trip of 1.97 ms, syncs of
0.11 ms, and 800 sessions of the reserved mix through gateways. The drill does not record steal. The checker found no violation in 2,912,548
commits, 130 mode switches and 1,431,653 streamed transactions, and no session was disconnected.

| Drill | p50, ms | p99.9, ms | Maximum, ms | 40001 |
|---|---|---|---|---|
| Control | 5.4, 6.4, 4.9, 6.2 | 27, 32, 30, 37 | 34, 41, 47, 54 | 0 |
| Switchover | 5.3, 5.5, 5.7, 5.9 | 66, 73, 61, 71 | 91, 99, 83, 97 | 0 |
| SIGKILL | 7.8, 5.5, 6.5, 5.3 | 345, 345, 269, 325 | 401, 401, 342, 380 | 51-77 |

## The table after the speed work

Where does the time go now, and is 60,000/s held? c4dfa25 has the cheaper statements and locks, thread placement, larger WAL groups and the
profile-guided build. The runs below alternated on the drills' VMs, unthrottled for 10 s, with cached data and checked results.

| Build | Commits/s | Primary, us each | Stolen on the primary, cores |
|---|---|---|---|
| 4403c5f | 56,382; 53,168; 53,746 | 93; 94; 94 | 0.27; 0.57; 0.22 |
| c4dfa25 | 76,246; 74,987; 21,217 | 72; 72; 101 | 0.06; 0.06; 4.81 |
| c4dfa25, reserved mix | 88,192 | 54 | 0.62 |

The first two pairs gain 35-41% with 23% less CPU time, but the old build had more steal in both, so that is an upper bound. In the last run
the host took 60% of the primary's cores. The whole day at 60,000/s had no violation in 8,661,233 commits:

| Clients | limit | alone | switches | consumers | backfill | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| commits/s | 59,880 | 60,101 | 60,020 | 60,019 | 59,784 | 57,274 | 59,817 | 62,730 | 60,022 | 58,523 |
| p50, ms | 5.59 | 13.9 | 11.9 | 12.4 | 12 | 102 | 478 | 36.6 | 24 | 97.5 |
| p99, ms | 46.5 | 91.9 | 88 | 68.5 | 65.7 | 921 | 1,100 | 816 | 119 | 530 |
| p99.9, ms | 57.6 | 120 | 137 | 84.5 | 81.9 | 1,026 | 1,138 | 907 | 153 | 604 |
| maximum, ms | 69.2 | 139 | 172 | 110 | 111 | 1,087 | 1,176 | 951 | 181 | 664 |
| order p50, ms | 17.7 | 44.2 | 37.4 | 42.1 | 41.3 | 126 | 525 | 64.4 | 70.6 | 143 |
| order p99, ms | 53.4 | 110 | 110 | 78 | 75.2 | 966 | 1,125 | 849 | 143 | 574 |
| scan p50, ms | 4.32 | 11.3 | 9.6 | 10.5 | 10.3 | 72.4 | 463 | 17.2 | 19 | 76.8 |
| scan p99, ms | 11.5 | 41.6 | 52.6 | 23.4 | 20.1 | 900 | 1,061 | 796 | 77.8 | 509 |
| round trip and sync, ms | 2 | | | | | | | | | |
| errors | | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| mode switches | | | 28 | | | | | | | |
| consumers' p50 lag, ms | | | | 10.7 | 11.2 | 16.7 | 13.3 | 14.2 | 15.1 | 14.7 |
| consumers' p99 lag, ms | | | | 91.2 | 23.8 | 118 | 160 | 151 | 77.3 | 26.3 |
| backfilled rows | | | | | 1,000,000 | | | | | |
| imported rows | | | | | | 406,000 | | | | |
| imported rows/s | | | | | | 40,804 | | | | |
| finished reports | | | | | | | 0 | | | |
| finished index builds | | | | | | | | 1 | | |
| index build, s | | | | | | | | 4.33 | | |
| logins, s | | | | | | | | | 3.11 | |
| switchover, s | | | | | | | | | | 3.19 |

| Mean latency, ms | alone | switches | consumers | backfill | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fastest 90%: waiting for a session | 0.638 | 0.419 | 0.222 | 0.21 | 129 | 400 | 44.2 | 3.46 | 61.4 |
| fastest 90%: earlier statements | 6.29 | 5.64 | 6.12 | 6.08 | 15.2 | 16.2 | 13.2 | 10 | 17.1 |
| fastest 90%: committing statement | 11.2 | 9.75 | 10.5 | 10.2 | 23.7 | 19.7 | 15.6 | 17.1 | 19.6 |
| slowest 1%: waiting for a session | 13.8 | 22 | 0.927 | 0.651 | 907 | 1,031 | 815 | 44.9 | 499 |
| slowest 1%: earlier statements | 71.8 | 64.8 | 57.5 | 55.8 | 36.9 | 66.8 | 27.7 | 69.7 | 44.7 |
| slowest 1%: committing statement | 18.9 | 20.2 | 17.5 | 16.4 | 24.4 | 21.4 | 16.5 | 21 | 21 |

| Primary's sessions, us per commit | alone | switches | consumers | backfill | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| transaction/CPU/Cpu | 86.7 | 78.7 | 87.9 | 92.9 | 115 | 92.7 | 77.9 | 104 | 94.2 |
| transaction/Client/ClientRead | 9,362 | 8,607 | 8,133 | 8,544 | 12,155 | 14,207 | 10,885 | 12,412 | 15,087 |
| transaction/IO/WalSync | 578 | 460 | 674 | 763 | 755 | 1,160 | 756 | 972 | 1,295 |
| transaction/IPC/CommitDependency | 44.1 | 39.6 | 40.1 | 30.5 | 123 | 49 | 55.7 | 62.9 | 73.9 |
| transaction/IPC/SyncRep | 2,039 | 2,949 | 2,471 | 2,758 | 3,212 | 2,778 | 3,201 | 3,564 | 4,298 |
| transaction/IPC/WalApply | 2,047 | 1,219 | 1,342 | 1,031 | 8,581 | 3,058 | 2,028 | 2,434 | 2,022 |
| transaction/Lock/tuple | 7.12 | 1.96 | 7.8 | 3.01 | 28.7 | 58.5 | 3.83 | 3.55 | 12.6 |
| transaction/Scheduler/CpuQueue | 2,560 | 2,300 | 3,039 | 3,074 | 6,724 | 7,995 | 5,663 | 6,479 | 5,837 |
| stream/CPU/Cpu | 0 | 0.824 | 0 | 0 | 0 | 0 | 0 | 0 | 10.7 |
| stream/Client/WalSenderWaitForWal | 0 | 1.21 | 0 | 0 | 0 | 0 | 0 | 0 | 25.7 |
| background/IPC/WalApply | 0 | 0 | 0 | 0 | 1.39 | 0 | 0 | 0 | 0 |
| background/Scheduler/Admission | 0 | 0 | 0 | 0 | 4.95 | 0 | 0 | 0 | 0 |
| transaction/Scheduler/Admission | 0 | 0 | 0 | 0 | 86.5 | 0 | 0 | 0 | 0 |
| background/CPU/Cpu | 0 | 0 | 0 | 0 | 0 | 4.54 | 0 | 0 | 0 |
| background/IO/DataFileRead | 0 | 0 | 0 | 0 | 0 | 0.795 | 0 | 0 | 0 |
| background/IO/IoPool | 0 | 0 | 0 | 0 | 0 | 10.8 | 6.37 | 0 | 0 |
| stream/IPC/Other | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 3.97 |
| stream/Scheduler/CpuQueue | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 7.21 |

| Mean commit in the primary, ms | alone | switches | consumers | backfill | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fastest 90%: append | 0.013 | 0.013 | 0.015 | 0.014 | 0.028 | 0.034 | 0.019 | 0.024 | 0.021 |
| fastest 90%: local_sync | 0.655 | 0.608 | 0.713 | 0.716 | 1.19 | 1.3 | 0.908 | 0.99 | 1.06 |
| fastest 90%: quorum | 2.42 | 2.59 | 2.67 | 2.68 | 3.69 | 3.17 | 3.39 | 3.83 | 3.57 |
| fastest 90%: apply | 1.33 | 1.02 | 1.14 | 1.15 | 6.99 | 2.47 | 1.85 | 2.16 | 2.05 |
| fastest 90%: wakeup | 0.813 | 0.589 | 0.67 | 0.62 | 1.94 | 2.31 | 1.29 | 1.6 | 2.32 |
| slowest 1%: append | 0.058 | 0.04 | 0.038 | 0.032 | 10.7 | 0.264 | 0.038 | 0.107 | 0.042 |
| slowest 1%: local_sync | 0.987 | 0.918 | 0.867 | 0.754 | 1.53 | 1.61 | 1.71 | 2.72 | 1.03 |
| slowest 1%: quorum | 4.03 | 3.69 | 4.88 | 4.98 | 5.01 | 6.62 | 10.3 | 10.6 | 6.18 |
| slowest 1%: apply | 5.59 | 18.6 | 5.75 | 4.45 | 15.1 | 13.8 | 9.22 | 6.15 | 5.96 |
| slowest 1%: wakeup | 2.55 | 1.45 | 1.79 | 1.36 | 1.82 | 2.21 | 2.5 | 1.87 | 3.5 |

| Primary's threads, cores | alone | switches | consumers | backfill | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 4.74 | 4.53 | 4.57 | 4.48 | 5.32 | 5.43 | 5.06 | 5.06 | 5.32 |
| all, us per commit | 78.9 | 75.4 | 76.2 | 75 | 93 | 90.7 | 80.6 | 84.2 | 90.9 |
| huge-pages | 0.048 | 0.033 | 0.022 | 0.02 | 0.038 | 0.04 | 0.037 | 0.037 | 0.034 |
| replay | 0.283 | 0.27 | 0.261 | 0.28 | 0.358 | 0.267 | 0.284 | 0.27 | 0.271 |
| replication | 0.198 | 0.233 | 0.263 | 0.276 | 0.286 | 0.239 | 0.266 | 0.255 | 0.244 |
| rocksdb:high | 0.114 | 0.083 | 0.103 | 0.059 | 0.304 | 0.158 | 0.058 | 0.123 | 0.065 |
| rocksdb:low | 0.244 | 0.08 | 0.262 | 0 | 0.418 | 0.537 | 0.293 | 0.562 | 0.153 |
| session | 3.6 | 3.54 | 3.39 | 3.58 | 3.5 | 3.55 | 3.63 | 3.57 | 4.04 |
| wal-flush | 0.221 | 0.234 | 0.223 | 0.234 | 0.181 | 0.17 | 0.198 | 0.189 | 0.166 |
| huge-pages, waiting for a core | 0.044 | 0.038 | 0.026 | 0.024 | 0.051 | 0.058 | 0.051 | 0.049 | 0.048 |
| replay, waiting for a core | 0.269 | 0.245 | 0.274 | 0.263 | 0.371 | 0.318 | 0.292 | 0.295 | 0.281 |
| replication, waiting for a core | 0.377 | 0.384 | 0.452 | 0.437 | 0.461 | 0.458 | 0.46 | 0.464 | 0.431 |
| rocksdb:high, waiting for a core | 0.095 | 0.06 | 0.079 | 0.041 | 0.261 | 0.153 | 0.041 | 0.113 | 0.055 |
| rocksdb:low, waiting for a core | 0.226 | 0.063 | 0.206 | 0 | 0.355 | 0.459 | 0.225 | 0.436 | 0.147 |
| session, waiting for a core | 2.23 | 2.08 | 2.29 | 2.09 | 2.55 | 2.66 | 2.44 | 2.51 | 2.32 |
| wal-flush, waiting for a core | 0.268 | 0.277 | 0.285 | 0.284 | 0.289 | 0.289 | 0.304 | 0.296 | 0.261 |
| key-filter | 0.003 | 0.03 | 0.016 | 0.01 | 0.007 | 0.016 | 0.012 | 0.007 | 0.016 |
| key-filter, waiting for a core | 0.004 | 0.021 | 0.013 | 0.007 | 0.008 | 0.019 | 0.013 | 0.009 | 0.015 |
| io | 0.001 | 0.001 | 0.002 | 0.002 | 0.031 | 0.422 | 0.255 | 0.003 | 0.094 |
| replay-helper | 0 | 0 | 0 | 0 | 0.088 | 0.003 | 0 | 0.001 | 0.001 |
| statistics | 0 | 0 | 0 | 0 | 0.087 | 0 | 0 | 0 | 0.164 |
| io, waiting for a core | 0.002 | 0.002 | 0.004 | 0.002 | 0.059 | 0.447 | 0.214 | 0.003 | 0.16 |
| replay-helper, waiting for a core | 0 | 0 | 0 | 0 | 0.133 | 0.006 | 0.001 | 0.002 | 0.002 |
| statistics, waiting for a core | 0 | 0 | 0 | 0 | 0.109 | 0 | 0 | 0 | 0.249 |
| timer, waiting for a core | 0.016 | 0.017 | 0.019 | 0.016 | 0.024 | 0.021 | 0.018 | 0.021 | 0.05 |
| hot-set-server, waiting for a core | 0.004 | 0.003 | 0.003 | 0.003 | 0.003 | 0.004 | 0.005 | 0.005 | 0.031 |

| Primary's machine | alone | switches | consumers | backfill | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| user cores | 4.03 | 3.77 | 3.85 | 3.8 | 4.74 | 4.8 | 4.46 | 4.57 | 4.78 |
| system cores | 1.79 | 1.86 | 1.95 | 1.98 | 1.63 | 1.69 | 1.74 | 1.68 | 1.56 |
| interrupt cores | 0.242 | 0.283 | 0.277 | 0.279 | 0.238 | 0.212 | 0.253 | 0.235 | 0.285 |
| idle cores | 1.6 | 1.73 | 1.65 | 1.69 | 1.16 | 1.08 | 1.32 | 1.29 | 1.2 |
| I/O wait cores | 0.084 | 0.102 | 0.094 | 0.097 | 0.04 | 0.034 | 0.055 | 0.048 | 0.037 |
| stolen cores | 0.042 | 0.039 | 0.067 | 0.093 | 0.073 | 0.027 | 0.038 | 0.06 | 0.025 |
| sent MB/s | 36.8 | 63.2 | 77.3 | 77.7 | 120 | 77.2 | 86.9 | 77.4 | 160 |
| received MB/s | 14.3 | 14.4 | 14.6 | 14.6 | 13.2 | 13.7 | 14.6 | 14.3 | 14.1 |
| disk MB/s | 57.3 | 51.6 | 79.3 | 59 | 95.1 | 84.6 | 77.9 | 72.2 | 54.1 |
| disk reads/s | 8.9 | 3.5 | 11.8 | 4 | 0.3 | 0.4 | 8.3 | 10.9 | 2.3 |
| disk writes/s | 5,889 | 6,543 | 5,954 | 6,018 | 3,315 | 2,778 | 4,364 | 3,851 | 3,125 |

| Machines, whole run | client 0 | client 1 | client 2 | node10 | node7 | node8 | node9 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| user cores | 1.21 | 0.926 | 0.896 | 0.922 | 3.98 | 1.32 | 1.13 |
| system cores | 1.9 | 1.51 | 1.5 | 0.651 | 1.75 | 0.653 | 0.68 |
| interrupt cores | 0.792 | 0.637 | 0.646 | 0.108 | 0.251 | 0.118 | 0.125 |
| idle cores | 3.29 | 4.43 | 4.34 | 5.81 | 1.75 | 5.66 | 5.75 |
| I/O wait cores | 0.001 | 0 | 0 | 0.118 | 0.077 | 0.102 | 0.112 |
| stolen cores | 0.629 | 0.157 | 0.257 | 0.283 | 0.051 | 0.055 | 0.153 |
| sent MB/s | 4.84 | 5.34 | 5.25 | 67.9 | 70.4 | 98 | 67.8 |
| received MB/s | 100 | 70.8 | 70.8 | 20.2 | 14.7 | 19.7 | 20.1 |
| disk MB/s | 7.72 | 0.528 | 0.518 | 64.8 | 71.5 | 63.4 | 63.2 |
| disk reads/s | 3.54 | 0.508 | 0.075 | 7.24 | 6.38 | 6.39 | 5.49 |
| disk writes/s | 3.53 | 0.317 | 0.308 | 2,233 | 4,956 | 1,741 | 1,690 |
| gateway, cores | 1.65 | 1.38 | 1.37 | | | | |
| load generator, cores | 1.28 | 1.17 | 1.12 | | | | |
| gateway, waiting for a core | 0.85 | 0.391 | 0.408 | | | | |
| load generator, waiting for a core | 0.742 | 0.438 | 0.434 | | | | |
| node4, cores | | | | 1.26 | | | |
| node4, waiting for a core | | | | 0.029 | | | |
| node1, cores | | | | | 4.63 | | |
| node1, waiting for a core | | | | | 3.62 | | |
| node2, cores | | | | | | 1.68 | |
| node2, waiting for a core | | | | | | 0.255 | |
| node3, cores | | | | | | | 1.49 |
| node3, waiting for a core | | | | | | | 0.034 |

- **The rate is held, with p99.9 at 1.4-2.3 times the limit,** in the first four phases. The limit's p99.9 is 59.6 ms.
- **The primary computes.** At 75-79 us per commit, with the tunnel, it is within a fifth of its peak, so the queue for a session thread is
  2-3 ms. The import and the reports add 15-18 us per commit, that queue reaches 7-8 ms, and the pools fall behind.
- **The switchover's longest attempt took 221 ms.** Its maximum of 664 ms is the backlog, which the remaining fifth clears slowly.
- The next gains are in CPU time and in giving bulk work less while the queue is long. The profile is flat, and led by cache misses on
  rows and session state.

On one 32-core VM, the unreserved mix from direct sessions (`--targets T2`, alternating, checked) reached 121,582, 121,154 and 118,833/s on
c4dfa25, against 120,408, 125,118 and 123,718 on 2f34b4c. Its median is 2% lower, with a quarter of the machine idle in both.

Beside 20,000/s on such a VM, 4403c5f and 3de468b alternated three times, with checked rows:

| Work | 4403c5f | Slowest order, ms | 3de468b | Slowest order, ms |
|---|---|---|---|---|
| `COPY` of 1.5 million ordered rows, MB/s | 16, 22, 22 | 50, 15, 18 | 54, 51, 51 | 16, 16, 41 |
| Index on 3 million rows, million rows/s | 1.11, 1.06, 1.13 | 17, 12, 11 | 1.82, 1.72, 1.78 | 16, 14, 15 |

These inputs are under half of those that delayed orders by seconds, so they do not show that the delays are gone.
