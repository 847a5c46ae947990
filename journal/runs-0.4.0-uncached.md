# The peak day on data ten times the memory

## Question

All earlier runs of the peak day had cached data. Where does the time go with 12 GB of parcels in a control group of
1.2 GB, and which changes help there? One machine shares its disk, cores and page cache among four nodes and the
clients, so the smallest setup that answers it is the reference one: four 8-core nodes and three client machines.

## Before the changes of the read path

One run of 4403c5f: seven 8-core VMs in zones a, a, b and c, TLS, 70 million parcels, and
`--rate 30000 --phase-seconds 12`. The parcels took 9.4 GB, because the last level's Zstandard halves their labels, so the
data was only eight times the memory. The checker found no violation in 5,016,619 commits and 2,615,133 streamed
transactions; it took ten minutes. The profiler ran in `alone`. The `copy` phase was a plain `COPY`.

The load took 6 minutes, at 190,000 rows/s. Its keys ascend, yet each node compacted on two cores, and one standby's
backlog briefly doubled its files, to 15 GB.

| Clients | limit | alone | switches | consumers | copy | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| commits/s | 29,878 | 25,532 | 29,999 | 26,038 | 26,247 | 21,090 | 21,316 | 21,670 | 24,666 | 16,313 |
| p50, ms | 7.58 | 987 | 513 | 84.4 | 122 | 1,954 | 6,422 | 10,359 | 16,400 | 23,490 |
| p99, ms | 62 | 2,332 | 8,033 | 25,946 | 34,864 | 37,915 | 48,919 | 53,179 | 52,111 | 49,972 |
| p99.9, ms | 75.8 | 2,447 | 9,447 | 26,646 | 35,110 | 38,109 | 49,524 | 53,349 | 52,293 | 50,129 |
| maximum, ms | 94.3 | 2,488 | 10,058 | 27,065 | 35,184 | 38,205 | 49,726 | 53,408 | 52,351 | 50,200 |
| order p50, ms | 23.9 | 1,111 | 597 | 153 | 181 | 2,080 | 6,590 | 10,458 | 16,669 | 23,586 |
| order p99, ms | 69.7 | 2,427 | 8,278 | 26,149 | 35,004 | 38,023 | 49,112 | 53,296 | 52,197 | 50,096 |
| scan p50, ms | 6.09 | 939 | 483 | 40.9 | 55.7 | 1,891 | 6,358 | 10,320 | 16,321 | 23,457 |
| scan p99, ms | 15.6 | 2,302 | 7,964 | 25,871 | 34,791 | 37,870 | 48,801 | 53,140 | 52,054 | 49,949 |
| round trip and sync, ms | 3.09 | | | | | | | | | |
| errors | | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| mode switches | | | 28 | | | | | | | |
| consumers' p50 lag, ms | | | | 19.9 | 16.6 | 26.4 | 13.7 | 11.9 | 12.1 | 16.8 |
| consumers' p99 lag, ms | | | | 573 | 123 | 112 | 69 | 45.8 | 32.3 | 45.6 |
| finished copies | | | | | 0 | | | | | |
| imported rows | | | | | | 237,000 | | | | |
| imported rows/s | | | | | | 19,432 | | | | |
| finished reports | | | | | | | 0 | | | |
| finished index builds | | | | | | | | 0 | | |
| index build, s | | | | | | | | 11.9 | | |
| logins, s | | | | | | | | | 3.01 | |
| switchover, s | | | | | | | | | | 3.26 |

| Mean latency, ms | alone | switches | consumers | copy | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fastest 90%: waiting for a session | 777 | 760 | 3,749 | 7,731 | 10,293 | 14,347 | 19,254 | 22,052 | 27,255 |
| fastest 90%: earlier statements | 42.9 | 31.5 | 35.7 | 36.6 | 48.3 | 61 | 52.8 | 55.1 | 54.2 |
| fastest 90%: committing statement | 44.3 | 32.4 | 31.5 | 34.4 | 48.1 | 57.1 | 47.5 | 54.3 | 48.1 |
| slowest 1%: waiting for a session | 2,218 | 8,638 | 26,148 | 34,835 | 37,882 | 49,060 | 53,117 | 52,080 | 49,909 |
| slowest 1%: earlier statements | 137 | 126 | 108 | 94.9 | 79.7 | 110 | 109 | 70.7 | 112 |
| slowest 1%: committing statement | 39.3 | 74.9 | 63.9 | 46.1 | 45.1 | 65.7 | 34.1 | 31.3 | 36.5 |

| Primary's sessions, us per commit | alone | switches | consumers | copy | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| transaction/CPU/Cpu | 284 | 229 | 239 | 235 | 341 | 313 | 307 | 281 | 381 |
| transaction/Client/ClientRead | 34,303 | 26,545 | 28,736 | 31,700 | 44,594 | 49,052 | 44,484 | 39,859 | 55,846 |
| transaction/IO/WalSync | 620 | 673 | 548 | 637 | 615 | 1,256 | 568 | 824 | 1,073 |
| transaction/IPC/CommitDependency | 64.8 | 83.9 | 51.9 | 73.6 | 83.1 | 47.6 | 54.8 | 50.4 | 108 |
| transaction/IPC/SyncRep | 5,915 | 6,107 | 4,812 | 4,566 | 5,374 | 3,717 | 4,713 | 3,960 | 6,698 |
| transaction/IPC/WalApply | 862 | 1,677 | 686 | 1,940 | 6,214 | 1,451 | 1,555 | 912 | 2,870 |
| transaction/Lock/tuple | 15 | 21.5 | 19.8 | 13.1 | 12.6 | 13.3 | 8.27 | 3.52 | 7.44 |
| transaction/Scheduler/CpuQueue | 26,037 | 16,177 | 11,627 | 13,812 | 24,953 | 28,692 | 29,705 | 28,138 | 35,347 |
| stream/Client/WalSenderWaitForWal | 0 | 3.45 | 0 | 0 | 0 | 0 | 0 | 0 | 160 |
| transaction/IO/DataFileRead | 0 | 0 | 1.52 | 0.952 | 3.39 | 10.7 | 3.85 | 3.73 | 0 |
| transaction/IPC/Other | 0 | 0 | 0.774 | 0 | 0 | 0 | 0 | 0 | 0 |
| background/CPU/Cpu | 0 | 0 | 0 | 0 | 5.24 | 13.7 | 11 | 0 | 0 |
| background/IPC/SyncRep | 0 | 0 | 0 | 0 | 1.3 | 0 | 0 | 0 | 0 |
| background/IPC/WalApply | 0 | 0 | 0 | 0 | 2.01 | 0 | 0 | 0 | 0 |
| background/Scheduler/Admission | 0 | 0 | 0 | 0 | 10.6 | 0 | 0 | 0 | 0 |
| transaction/Scheduler/Admission | 0 | 0 | 0 | 0 | 177 | 0 | 0 | 0 | 0 |
| background/IO/IoPool | 0 | 0 | 0 | 0 | 0 | 24.8 | 31.8 | 0 | 0 |
| background/Scheduler/CpuQueue | 0 | 0 | 0 | 0 | 0 | 6.16 | 2.38 | 0 | 0 |
| stream/CPU/Cpu | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 14.5 |
| stream/Scheduler/CpuQueue | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 5.11 |

| Mean commit in the primary, ms | alone | switches | consumers | copy | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fastest 90%: append | 0.036 | 0.034 | 0.032 | 0.033 | 0.052 | 0.038 | 0.038 | 0.038 | 0.06 |
| fastest 90%: local_sync | 0.868 | 0.649 | 0.6 | 0.64 | 1.01 | 1.08 | 1.06 | 0.908 | 1.45 |
| fastest 90%: quorum | 5.56 | 5.7 | 4.79 | 3.98 | 4.62 | 3.77 | 3.46 | 4.08 | 6.64 |
| fastest 90%: apply | 1.26 | 1.25 | 0.976 | 1 | 4.93 | 1.14 | 1.06 | 1.11 | 1.74 |
| fastest 90%: wakeup | 5.91 | 3.52 | 2.18 | 2.65 | 5.43 | 6.46 | 6.67 | 6.11 | 8.8 |
| slowest 1%: append | 0.091 | 0.197 | 0.129 | 0.093 | 24.3 | 1.36 | 0.084 | 0.108 | 0.071 |
| slowest 1%: local_sync | 0.905 | 0.943 | 0.977 | 0.683 | 1.82 | 1.65 | 1.49 | 1.37 | 1.99 |
| slowest 1%: quorum | 9.89 | 11.5 | 9.96 | 9.43 | 7.45 | 7.29 | 7.99 | 8.39 | 8.63 |
| slowest 1%: apply | 4.25 | 3.86 | 3.91 | 3.43 | 28.6 | 6.09 | 2.95 | 3.69 | 4.29 |
| slowest 1%: wakeup | 7.95 | 5.96 | 5.15 | 5.27 | 7.16 | 9.69 | 11 | 9.16 | 13.9 |

| Primary's threads, cores | alone | switches | consumers | copy | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 5.05 | 5.73 | 5.46 | 5.57 | 6.3 | 5.87 | 5.8 | 5.55 | 5.14 |
| all, us per commit | 198 | 191 | 210 | 212 | 299 | 275 | 268 | 225 | 315 |
| purge-memory | 0.065 | 0.074 | 0.064 | 0.08 | 0.132 | 0.145 | 0.155 | 0.079 | 0.142 |
| replay | 0.146 | 0.158 | 0.157 | 0.161 | 0.236 | 0.154 | 0.145 | 0.151 | 0.133 |
| replication | 0.203 | 0.217 | 0.243 | 0.242 | 0.241 | 0.241 | 0.23 | 0.241 | 0.21 |
| rocksdb:high | 0.045 | 0.053 | 0.046 | 0.046 | 0.136 | 0.04 | 0.046 | 0.04 | 0.034 |
| rocksdb:low | 0.107 | 0.253 | 0.195 | 0.172 | 0.991 | 0.221 | 0.246 | 0.317 | 0.403 |
| session | 4.17 | 4.66 | 4.36 | 4.41 | 4.22 | 4.36 | 4.16 | 4.41 | 3.64 |
| wal-flush | 0.258 | 0.251 | 0.252 | 0.241 | 0.218 | 0.21 | 0.2 | 0.222 | 0.181 |
| huge-pages, waiting for a core | 0.026 | 0.023 | 0.024 | 0.019 | 0.029 | 0.016 | 0.015 | 0.022 | 0.041 |
| purge-memory, waiting for a core | 0.059 | 0.051 | 0.044 | 0.058 | 0.1 | 0.088 | 0.121 | 0.063 | 0.115 |
| replay, waiting for a core | 0.161 | 0.14 | 0.143 | 0.16 | 0.248 | 0.177 | 0.158 | 0.134 | 0.134 |
| replication, waiting for a core | 0.358 | 0.331 | 0.37 | 0.379 | 0.428 | 0.389 | 0.379 | 0.356 | 0.328 |
| rocksdb:high, waiting for a core | 0.02 | 0.021 | 0.018 | 0.023 | 0.042 | 0.017 | 0.035 | 0.018 | 0.024 |
| rocksdb:low, waiting for a core | 0.043 | 0.104 | 0.063 | 0.081 | 0.342 | 0.077 | 0.14 | 0.134 | 0.15 |
| session, waiting for a core | 3.04 | 2.54 | 2.5 | 2.63 | 2.99 | 2.88 | 3.01 | 2.73 | 2.87 |
| timer, waiting for a core | 0.026 | 0.022 | 0.017 | 0.017 | 0.025 | 0.025 | 0.021 | 0.024 | 0.036 |
| wal-flush, waiting for a core | 0.296 | 0.219 | 0.212 | 0.236 | 0.304 | 0.274 | 0.299 | 0.194 | 0.196 |
| io | 0.004 | 0.022 | 0.052 | 0.088 | 0.036 | 0.461 | 0.573 | 0.041 | 0.122 |
| io, waiting for a core | 0.008 | 0.064 | 0.12 | 0.196 | 0.116 | 0.736 | 0.6 | 0.131 | 0.257 |
| huge-pages | 0.019 | 0.019 | 0.022 | 0.017 | 0.02 | 0.013 | 0.016 | 0.019 | 0.028 |
| key-filter | 0 | 0.002 | 0.037 | 0.002 | 0.003 | 0 | 0.003 | 0.003 | 0.005 |
| statistics | 0 | 0 | 0 | 0.081 | 0 | 0 | 0 | 0 | 0.19 |
| statistics, waiting for a core | 0 | 0 | 0 | 0.083 | 0 | 0 | 0 | 0 | 0.2 |
| replay-helper | 0 | 0 | 0 | 0 | 0.042 | 0.002 | 0 | 0 | 0 |
| replay-helper, waiting for a core | 0 | 0 | 0 | 0 | 0.06 | 0.003 | 0 | 0 | 0 |
| hot-set-loader | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0.026 |
| hot-set-loader, waiting for a core | 0.002 | 0.001 | 0.001 | 0.001 | 0.001 | 0.001 | 0.001 | 0.002 | 0.025 |

| Primary's machine | alone | switches | consumers | copy | import | reports | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| user cores | 3.92 | 4.46 | 4.14 | 4.24 | 4.93 | 4.31 | 4.28 | 4.25 | 3.77 |
| system cores | 2.85 | 1.86 | 1.92 | 1.93 | 1.88 | 1.99 | 1.91 | 1.69 | 1.65 |
| interrupt cores | 0.216 | 0.241 | 0.259 | 0.267 | 0.248 | 0.253 | 0.27 | 0.22 | 0.22 |
| idle cores | 0.666 | 1.02 | 1.28 | 1.18 | 0.721 | 0.869 | 0.954 | 1.07 | 1.11 |
| I/O wait cores | 0.139 | 0.215 | 0.22 | 0.206 | 0.111 | 0.132 | 0.133 | 0.229 | 0.168 |
| stolen cores | 0.107 | 0.048 | 0.015 | 0.025 | 0.043 | 0.335 | 0.332 | 0.382 | 0.938 |
| sent MB/s | 15.4 | 31.3 | 33.6 | 34 | 49.6 | 28.3 | 28 | 32 | 41.1 |
| received MB/s | 5.89 | 7.02 | 6.34 | 6.41 | 4.89 | 4.97 | 5.08 | 5.81 | 4.13 |
| disk MB/s | 129 | 161 | 150 | 158 | 189 | 244 | 258 | 145 | 93 |
| disk reads/s | 14,883 | 17,444 | 15,185 | 15,594 | 12,818 | 14,095 | 14,125 | 14,704 | 9,904 |
| disk writes/s | 6,323 | 7,945 | 7,989 | 7,560 | 5,970 | 5,480 | 5,550 | 6,500 | 4,031 |

| Machines, whole run | client 0 | client 1 | client 2 | node0 | node1 | node2 | node3 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| user cores | 0.471 | 0.607 | 0.51 | 4.09 | 1.1 | 0.962 | 0.781 |
| system cores | 0.932 | 0.945 | 0.67 | 1.86 | 0.855 | 0.846 | 0.798 |
| interrupt cores | 0.377 | 0.488 | 0.349 | 0.233 | 0.142 | 0.136 | 0.125 |
| idle cores | 2.73 | 4.36 | 6.46 | 1.39 | 3.83 | 4.62 | 4.68 |
| I/O wait cores | 0.001 | 0 | 0.001 | 0.18 | 0.176 | 0.184 | 0.14 |
| stolen cores | 3.46 | 1.57 | 0.027 | 0.125 | 1.87 | 1.17 | 1.42 |
| sent MB/s | 1.52 | 2.1 | 2.59 | 29.8 | 38.3 | 26.5 | 26.6 |
| received MB/s | 39.9 | 27.7 | 27.8 | 6 | 8.21 | 8.31 | 8.32 |
| disk MB/s | 3.07 | 1.46 | 1.55 | 164 | 45.7 | 41.6 | 41.2 |
| disk reads/s | 4.06 | 0.167 | 3.22 | 14,451 | 1,014 | 433 | 526 |
| disk writes/s | 2.65 | 1.35 | 1.95 | 6,634 | 1,092 | 1,409 | 1,435 |
| gateway, cores | 0.727 | 0.897 | 0.642 | | | | |
| load generator, cores | 0.524 | 0.651 | 0.502 | | | | |
| gateway, waiting for a core | 1.09 | 0.528 | 0.123 | | | | |
| load generator, waiting for a core | 0.592 | 0.392 | 0.134 | | | | |
| node1, cores | | | | 5.35 | | | |
| node1, waiting for a core | | | | 3.75 | | | |
| node2, cores | | | | | 1.52 | | |
| node2, waiting for a core | | | | | 0.427 | | |
| node3, cores | | | | | | 1.31 | |
| node3, waiting for a core | | | | | | 0.06 | |
| node4, cores | | | | | | | 1.1 |
| node4, waiting for a core | | | | | | | 0.049 |

**The primary computed; it did not wait for its disk.** It committed 21,000-30,000/s at 190-210 us each without side loads,
with about one core idle. The limit for a scan is 9 ms; a committing statement took 32-57 ms, of which the queue for a
session thread was 12-35 ms. No session waited measurably for a read, of which there were 0.58 per commit.

| Part of the primary's profile | % |
|---|---|
| RocksDB's `Get`, of which filter partitions are 9.6 and indexes about 4 | 23 |
| `preadv2`: 7.4 fill and charge the page cache, and 3.3 notify the virtual disk of each read | 12 |
| Interrupts and context switches | about 10 |
| Reservations; commits | 9.6; 8 |
| WAL syncs; replication; replay | 4.6; 3.7; 3.0 |

**The last were last because of their machine.** Client 0 had 3.5 stolen cores, against 1.6 and none, and its p99 was over
twice the others'. The latency rows measure the clients' backlog.

## The new read path on the same VMs

Four unthrottled runs of 15 s shared one load of 70 million parcels, with a restart before each. **Their tables were not checked, and they
do not compare:** each restart elected another machine, compactions were still running, and the files had the old, larger indexes.

| Build | Commits/s | Primary, us each | Remark |
|---|---|---|---|
| 8845d7e | 37,433 | 169 | |
| b99f279 | 30,121 | 199 | 0.5 stolen cores |
| 8845d7e | 14,241 | 217 | 2.8 idle cores and a short CPU queue; the cause was not examined |
| b99f279 | 33,038 | 184 | 0.4 stolen cores, and 0.5 for compactions |

A comparison needs a fixed primary, and a load for each build.

## Thirty minutes

Short runs end before compaction reaches its steady state, and before the updates have spread over the levels. Does the
cluster hold 20,000/s for a whole peak day on 12 GB in 1.2 GB, and which phase is the worst?

This is c3b5e06, before the profile-guided build, with 92 million parcels (11.9-12.1 GB) and `--rate 20000 --phase-seconds 164`. The
`reports` phase was omitted, because its spill does not fit on these disks. The checker found no violation in 36,567,117 commits, 454 mode
switches and 27,026,103 streamed transactions. A first load had ended after 28 s, when the primary resigned because a read had stalled for 1.2 s; whether the
VM's disk or the server caused that is unknown.

| Clients | limit | alone | switches | consumers | backfill | import | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| commits/s | 19,972 | 20,004 | 20,003 | 20,000 | 19,994 | 20,016 | 20,015 | 20,002 | 20,031 |
| p50, ms | 5.62 | 7.23 | 16.5 | 9.73 | 9.54 | 36.9 | 36.1 | 14.8 | 25.5 |
| p99, ms | 42.6 | 39.9 | 113 | 50.3 | 47.6 | 244 | 275 | 112 | 232 |
| p99.9, ms | 56.4 | 51 | 183 | 77.5 | 68.8 | 304 | 363 | 182 | 357 |
| maximum, ms | 93.5 | 81.2 | 284 | 189 | 140 | 428 | 523 | 374 | 514 |
| order p50, ms | 20.7 | 23.3 | 46 | 28.7 | 27.7 | 81.6 | 82.8 | 41.3 | 61 |
| order p99, ms | 50.5 | 45.9 | 148 | 62.6 | 57.5 | 279 | 314 | 144 | 294 |
| scan p50, ms | 4.61 | 6.3 | 13.2 | 8.4 | 8.25 | 28.1 | 26.1 | 11.9 | 18.3 |
| scan p99, ms | 11.4 | 13.2 | 44 | 20.6 | 19.5 | 108 | 141 | 46.6 | 116 |
| round trip and sync, ms | 1.96 | | | | | | | | |
| errors | | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| mode switches | | | 452 | | | | | | |
| consumers' p50 lag, ms | | | | 23.4 | 27.8 | 34.1 | 35.2 | 37.8 | 22.4 |
| consumers' p99 lag, ms | | | | 37.4 | 43.6 | 90.8 | 58.1 | 60 | 54.6 |
| backfilled rows | | | | | 42,080,884 | | | | |
| imported rows | | | | | | 2,977,000 | | | |
| imported rows/s | | | | | | 18,018 | | | |
| finished index builds | | | | | | | 0 | | |
| index build, s | | | | | | | 163 | | |
| logins, s | | | | | | | | 2.93 | |
| switchover, s | | | | | | | | | 3.12 |

| Mean latency, ms | alone | switches | consumers | backfill | import | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fastest 90%: waiting for a session | 0.11 | 0.135 | 0.083 | 0.08 | 0.697 | 1.23 | 0.144 | 0.298 |
| fastest 90%: earlier statements | 3.42 | 6.6 | 4.2 | 4.05 | 10.8 | 11.8 | 6.14 | 9.48 |
| fastest 90%: committing statement | 6.08 | 13.4 | 8.21 | 8.05 | 27.5 | 26.3 | 12.3 | 19 |
| slowest 1%: waiting for a session | 0.425 | 0.489 | 0.23 | 0.243 | 21.8 | 56.9 | 1.7 | 38.4 |
| slowest 1%: earlier statements | 35.8 | 111 | 47.5 | 43.7 | 197 | 201 | 109 | 195 |
| slowest 1%: committing statement | 8.65 | 30.7 | 14.1 | 12.5 | 53.7 | 53.7 | 30.6 | 50.5 |

| Primary's sessions, us per commit | alone | switches | consumers | backfill | import | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| transaction/CPU/Cpu | 133 | 249 | 209 | 203 | 331 | 328 | 260 | 283 |
| transaction/Client/ClientRead | 5,191 | 9,746 | 5,900 | 5,728 | 15,513 | 17,084 | 9,063 | 13,037 |
| transaction/IO/DataFileRead | 224 | 556 | 352 | 368 | 706 | 816 | 502 | 708 |
| transaction/IO/WalSync | 456 | 962 | 593 | 591 | 1,029 | 1,092 | 875 | 1,027 |
| transaction/IPC/CommitDependency | 13.7 | 38.8 | 21.8 | 26.2 | 62.4 | 38.6 | 31.9 | 32.5 |
| transaction/IPC/SyncRep | 1,841 | 3,023 | 2,358 | 2,316 | 3,099 | 2,734 | 2,540 | 2,719 |
| transaction/IPC/WalApply | 208 | 845 | 488 | 445 | 3,344 | 1,043 | 606 | 746 |
| transaction/Lock/tuple | 0.56 | 3.73 | 1.26 | 2.51 | 5.91 | 5.37 | 3.35 | 4.62 |
| transaction/Scheduler/CpuQueue | 908 | 4,967 | 1,931 | 1,840 | 17,038 | 18,673 | 4,808 | 11,369 |
| stream/CPU/Cpu | 0 | 0.948 | 0 | 0 | 0 | 0 | 0 | 25.8 |
| stream/Client/WalSenderWaitForWal | 0 | 4.38 | 0 | 0 | 0 | 0 | 0 | 133 |
| background/CPU/Cpu | 0 | 0 | 0 | 0 | 0.523 | 0 | 0 | 0 |
| background/Scheduler/Admission | 0 | 0 | 0 | 0 | 0.823 | 0 | 0 | 0 |
| transaction/Scheduler/Admission | 0 | 0 | 0 | 0 | 254 | 1.69 | 0 | 0 |
| background/IO/IoPool | 0 | 0 | 0 | 0 | 0 | 49.6 | 0 | 0 |
| stream/IPC/Other | 0 | 0.197 | 0 | 0 | 0 | 0 | 0 | 11 |
| stream/Scheduler/CpuQueue | 0 | 0.374 | 0 | 0 | 0 | 0 | 0 | 26.4 |

| Mean commit in the primary, ms | alone | switches | consumers | backfill | import | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fastest 90%: append | 0.01 | 0.019 | 0.016 | 0.015 | 0.031 | 0.03 | 0.02 | 0.021 |
| fastest 90%: local_sync | 0.481 | 0.944 | 0.636 | 0.631 | 1.18 | 1.22 | 0.834 | 1.02 |
| fastest 90%: quorum | 1.71 | 2.84 | 2.24 | 2.24 | 2.96 | 2.73 | 2.57 | 2.61 |
| fastest 90%: apply | 0.222 | 0.674 | 0.374 | 0.363 | 2.69 | 0.838 | 0.528 | 0.701 |
| fastest 90%: wakeup | 0.185 | 0.814 | 0.34 | 0.328 | 3.25 | 3.4 | 0.736 | 2.01 |
| slowest 1%: append | 0.039 | 0.071 | 0.088 | 0.07 | 34.2 | 0.622 | 0.121 | 0.071 |
| slowest 1%: local_sync | 0.768 | 1.93 | 1.08 | 1.06 | 1.97 | 2.2 | 1.64 | 1.9 |
| slowest 1%: quorum | 3.84 | 6.28 | 4.79 | 4.71 | 5.5 | 5.05 | 4.8 | 4.94 |
| slowest 1%: apply | 1.25 | 2.87 | 2.29 | 2.44 | 15.2 | 3.43 | 2.58 | 2.48 |
| slowest 1%: wakeup | 0.466 | 4.2 | 1.65 | 1.28 | 5.46 | 12.2 | 5 | 10.7 |

| Primary's threads, cores | alone | switches | consumers | backfill | import | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all | 3.96 | 4.89 | 4.56 | 4.53 | 5.7 | 5.63 | 5.04 | 5.64 |
| all, us per commit | 198 | 244 | 228 | 227 | 285 | 281 | 252 | 281 |
| disk-reader | 0.251 | 0.231 | 0.243 | 0.246 | 0.234 | 0.243 | 0.253 | 0.249 |
| replay | 0.137 | 0.137 | 0.127 | 0.126 | 0.164 | 0.12 | 0.127 | 0.129 |
| replication | 0.235 | 0.209 | 0.241 | 0.241 | 0.197 | 0.187 | 0.228 | 0.202 |
| rocksdb:high | 0.033 | 0.04 | 0.033 | 0.033 | 0.119 | 0.037 | 0.038 | 0.037 |
| rocksdb:low | 0.189 | 0.269 | 0.305 | 0.28 | 0.965 | 0.579 | 0.325 | 0.507 |
| session | 2.81 | 3.73 | 3.33 | 3.33 | 3.7 | 3.81 | 3.8 | 4.21 |
| wal-flush | 0.244 | 0.188 | 0.216 | 0.215 | 0.137 | 0.133 | 0.192 | 0.16 |
| disk-reader, waiting for a core | 0.21 | 0.308 | 0.306 | 0.309 | 0.373 | 0.366 | 0.334 | 0.363 |
| replay, waiting for a core | 0.101 | 0.17 | 0.156 | 0.156 | 0.24 | 0.177 | 0.166 | 0.179 |
| replication, waiting for a core | 0.248 | 0.4 | 0.441 | 0.443 | 0.452 | 0.447 | 0.47 | 0.435 |
| rocksdb:low, waiting for a core | 0.075 | 0.266 | 0.238 | 0.224 | 1.09 | 0.711 | 0.343 | 0.633 |
| session, waiting for a core | 1.24 | 2.16 | 2.08 | 2.07 | 2.89 | 2.83 | 2.31 | 2.54 |
| wal-flush, waiting for a core | 0.197 | 0.278 | 0.287 | 0.291 | 0.251 | 0.241 | 0.292 | 0.274 |
| purge-memory | 0.013 | 0.021 | 0.019 | 0.018 | 0.092 | 0.05 | 0.026 | 0.047 |
| purge-memory, waiting for a core | 0.009 | 0.029 | 0.022 | 0.021 | 0.123 | 0.076 | 0.033 | 0.066 |
| rocksdb:high, waiting for a core | 0.013 | 0.042 | 0.029 | 0.031 | 0.144 | 0.049 | 0.044 | 0.05 |
| replay-helper | 0 | 0 | 0 | 0 | 0.021 | 0 | 0 | 0 |
| huge-pages, waiting for a core | 0.006 | 0.019 | 0.015 | 0.015 | 0.024 | 0.03 | 0.021 | 0.023 |
| io, waiting for a core | 0.004 | 0.019 | 0.005 | 0.005 | 0.028 | 0.536 | 0.006 | 0.043 |
| replay-helper, waiting for a core | 0 | 0 | 0 | 0 | 0.048 | 0 | 0 | 0 |
| statistics, waiting for a core | 0.005 | 0.016 | 0 | 0 | 0.025 | 0 | 0 | 0.05 |
| timer, waiting for a core | 0.008 | 0.018 | 0.014 | 0.014 | 0.022 | 0.021 | 0.017 | 0.021 |
| io | 0.005 | 0.011 | 0.004 | 0.004 | 0.014 | 0.425 | 0.005 | 0.022 |
| statistics | 0.008 | 0.011 | 0 | 0 | 0.015 | 0 | 0 | 0.03 |

| Primary's machine | alone | switches | consumers | backfill | import | index | logins | switchover |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| user cores | 2.84 | 3.83 | 3.44 | 3.41 | 4.62 | 4.57 | 3.9 | 4.55 |
| system cores | 2.01 | 1.94 | 2.2 | 2.23 | 2.01 | 2.06 | 2.14 | 2.02 |
| interrupt cores | 0.311 | 0.283 | 0.333 | 0.337 | 0.27 | 0.27 | 0.317 | 0.296 |
| idle cores | 2.32 | 1.27 | 1.65 | 1.65 | 0.864 | 0.848 | 1.27 | 0.855 |
| I/O wait cores | 0.342 | 0.139 | 0.199 | 0.204 | 0.087 | 0.087 | 0.149 | 0.083 |
| stolen cores | 0.031 | 0.369 | 0.031 | 0.027 | 0.029 | 0.06 | 0.074 | 0.062 |
| sent MB/s | 13.8 | 21.3 | 27.1 | 28.1 | 47.6 | 26.3 | 26.9 | 68.3 |
| received MB/s | 5.87 | 5.6 | 6.05 | 6.41 | 5.5 | 5.55 | 5.79 | 5.57 |
| disk MB/s | 69 | 70.8 | 82.5 | 85.7 | 176 | 153 | 91.1 | 100 |
| disk reads/s | 11,635 | 11,908 | 12,572 | 13,022 | 16,828 | 17,142 | 15,034 | 16,110 |
| disk writes/s | 7,260 | 4,367 | 6,128 | 6,222 | 3,350 | 3,004 | 4,857 | 3,741 |

| Machines, whole run | client 0 | client 1 | client 2 | node0 | node1 | node2 | node3 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| user cores | 0.5 | 0.556 | 0.438 | 3.48 | 1.2 | 0.749 | 0.924 |
| system cores | 0.966 | 1.07 | 0.913 | 1.91 | 0.633 | 0.531 | 0.599 |
| interrupt cores | 0.443 | 0.544 | 0.454 | 0.278 | 0.096 | 0.079 | 0.091 |
| idle cores | 5.79 | 4.84 | 5.67 | 1.91 | 5.74 | 6.33 | 5.71 |
| I/O wait cores | 0.001 | 0 | 0 | 0.162 | 0.137 | 0.151 | 0.165 |
| stolen cores | 0.31 | 0.998 | 0.542 | 0.133 | 0.113 | 0.099 | 0.459 |
| sent MB/s | 2.26 | 2.02 | 2.19 | 23.8 | 39.4 | 22.7 | 22.6 |
| received MB/s | 39.2 | 23.5 | 23.5 | 5.93 | 6.76 | 6.96 | 6.91 |
| disk MB/s | 4.86 | 0.024 | 0.031 | 90.1 | 53.3 | 44.8 | 43 |
| disk reads/s | 0.989 | 0.107 | 0.48 | 12,319 | 2,040 | 619 | 514 |
| disk writes/s | 3 | 0.05 | 0.052 | 4,617 | 1,738 | 2,328 | 1,587 |
| gateway, cores | 0.739 | 0.943 | 0.751 | | | | |
| load generator, cores | 0.609 | 0.75 | 0.612 | | | | |
| gateway, waiting for a core | 0.082 | 0.178 | 0.095 | | | | |
| load generator, waiting for a core | 0.12 | 0.229 | 0.135 | | | | |
| node1, cores | | | | 4.49 | | | |
| node1, waiting for a core | | | | 3.62 | | | |
| node2, cores | | | | | 1.56 | | |
| node2, waiting for a core | | | | | 0.442 | | |
| node3, cores | | | | | | 1.04 | |
| node3, waiting for a core | | | | | | 0.015 | |
| node4, cores | | | | | | | 1.23 |
| node4, waiting for a core | | | | | | | 0.032 |

The rate held for 30 minutes without an error, but five of eight phases exceeded 200 ms. The primary computed: it needed 198 us per commit
at first and 227-285 later, three times as much as on cached data, and had 0.8-2.3 idle cores. The slow phases are those in which the queue for a
session thread grew, to 5-19 ms. The index build did not finish in its 164 s.
