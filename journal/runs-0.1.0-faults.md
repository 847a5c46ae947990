# Runs of 0.1.0 under faults

These are the individual runs of release 0.1.0. [Performance](../docs/performance.md) has the current
figures and the method, and defines T1 to T9.

## Fault tests

These runs had no violation. The counts are of acknowledged operations.

| Run | Faults | Transfers | Orders | Slot creations | Deliveries |
|---|---|---|---|---|---|
| `random`, seeds 0 to 39 on 4-core VMs | 1,000; clients resumed within 3.2 s (median 1.0 s) | 2,318,039 | 11,139,088 | 19,999 | 3,536,634 |
| `drills` on an 8-core VM | 100 | 48,229 | 182,699 | 20 | 973,060 |
| `record` with nodes on four 4-core VMs, with TLS | Power loss on each node and three times on all, three partitions, one replaced machine | 129,807 | 900,607 | 1,902 | 219,651 |
| The same with `--extended --sessions 64 --rate 0` and a fifth VM | Those, and 12 additions and removals of a member, two slow disks, kills, pauses and switchovers | 74,558 | 1,584,553 | 1,473 | 145,988 |

The extended run also committed 3,171 schema changes, 155 large transactions, 6,759 transactions with
foreign keys and 88 concurrent index builds.
A build without the WAL sync fails under power loss.

Times are from runs with the nodes and the clients on one AMD EPYC VM, with no network delay.

Two runs of `write-gaps --count 3 --warmup 8` on 8 cores with under 0.5% CPU steal, as median / worst.
800 sessions offer 20,000 orders/s, and reach 17,000 to 22,000 before a fault:

| Case | Write gap | Gap of the reconnecting sessions | Time to 90% of the throughput |
|---|---|---|---|
| Switchover | 64 / 86 ms | 83 / 137 ms | 8.9 / 9.8 s |
| Killed primary | 345 / 396 ms | 476 / 596 ms | 7.8 / 12.9 s |
| Silent primary | 1,200 / 1,227 ms | 1,493 / 1,702 ms | 8.4 / 9.5 s |

The write gap is the longest time without an acknowledged commit, including those of clients that were
connected to the new primary already. A reconnecting session is a new pgbench process with a multi-host
connection string and `tcp_user_timeout=1000`, so the last column includes the clients' startup.

`/usr/bin/python3 -m tests.fault maintenance` fails if a `walshift cluster` operation causes a write gap
over 200 ms. Six trials, with four consumers and 256 sessions offering 10,000 orders/s, all on one
8-core AMD EPYC VM with 3% CPU steal:

| Operation | Write gap, ms | Gap of the reconnecting sessions, ms | Orders/s during its 2 to 4 s |
|---|---|---|---|
| From four nodes to five and back | 5 to 9 | 5 to 9 | 9,874 to 10,087 |
| Rolling restart with a copy of the binary | 10 to 19 | 47 to 231 | 4,562 to 5,287 |
| Replacement of the primary | 12 to 17 | 130 to 230 | 6,539 to 7,166 |

`standby-faults --sessions 256 --warmup 5`, at 10,000 orders/s, as the maximum over 15 faults. It
exceeds its limit of 200 ms on 8 cores:

| Cores | Commit latency | Delivery delay on other nodes | Delivery delay downstream of the fault |
|---|---|---|---|
| 32 | 60 ms (18 ms without a fault) | 31 ms | 984 ms |
| 8, with 0.8% CPU steal | 270 ms (114 ms without a fault) | 77 ms | 1,019 ms |

The commit latency counts from a transaction's scheduled time. Of the 270 ms, 256 passed in the client's
queue, behind its session's earlier transactions. Without that queueing, the maximum is 119 ms.

## Soak test

Three runs of 15 to 18 minutes with `--round-seconds 45`, with four cores of a VM each, passed 499 faults.
By third, the long-lived processes had a median of 100 to 113 MiB and 27 to 29 descriptors, and at most
11 MiB of WAL. Memory grew by at most 5.5 MiB from the second third to the last.

## Mode switches

Two runs of `latency`, with all four nodes and pgbench on one 8-core VM (`testing` build, 0.3% and 0.1%
CPU steal), over 1,000 switches and 7 to 11 million commits per scope:

| Scope | Barrier rejections | Maximum commit latency | Without each session's first transaction |
|---|---|---|---|
| `cluster` | 349 and 268 | 102 and 134 ms | 53 and 45 ms |
| `local` | 214 and 141 | 73 and 117 ms | 46 and 44 ms |

## Fleets

The machines are AMD EPYC VMs with 4 GiB per core, whose speeds differ by up to a factor of two. Their
network is a tunnel that uses the VMs' own cores. Clients ran on other VMs, and all connections used TLS.
Each column is one run, with `--slowdown` 100 and 40. A pair of numbers is the median and the maximum over
the nodes or clusters.

| | 60 clusters | 250 clusters |
|---|---|---|
| Machines | One of 8 cores | 100 of 2 cores |
| `cluster up` of all nodes | 2.1 s | |
| `cluster status`, on 8 cores | | 0.7 to 1.2 s; 1.7 s with 100 silent nodes |
| Idle node: resident memory | 31, 32 MiB | 30, 31 MiB |
| Idle node: share of a core | 0.35%, 0.47% | 0.46%, 1.14% |
| Peak commits/s | 14,400 | 186,000 |
| Offered and achieved commits/s during switches | 10,100 and 9,900 | 130,000 and 128,000 |
| Idle and stolen CPU time in the drill | 0 to 3% and 4% | 3 to 10% and 13 to 18% (ten machines) |
| Slowest transaction without switches | 1,011, 1,330 ms | 240, 449 ms |
| Slowest transaction during switches | 933, 1,660 ms | 275, 579 ms |
| Longest time without a commit during switches | 268, 661 ms | 87, 178 ms |
| The same at a switchover | 392, 787 ms | 188, 352 ms |
| The same during the races, with their promotion | 666, 2,335 ms | 268, 878 ms |
| Slot creations checked | 19,736 | 108,493 |
| Clusters that passed | 60 | 250 |

The machines are saturated at 70% of their peak, because a lower rate means smaller commit groups. The
slowest transactions therefore exceed 200 ms with and without switches. Latency counts from a
transaction's first statement, without the time in the client's queue. Loading all 60 schemas at once,
before the drill, stalled one primary for over 1.2 s and caused one election.

The idle figures are for new, empty nodes; those of 250 clusters, and their `status` times, are from an
earlier run. A new node on loopback has 16 threads and 1.3 MiB of files. After load, a node keeps its
caches, so it holds more memory.

Throughput per core is the peak rate divided by the CPU time of the cluster's four processes:

| Clusters | Sessions per cluster | Commits/s per core, on one machine | On the 2-core machines |
|---|---|---|---|
| 1 (two runs) | 32 | 1,700 and 2,140 | 2,000 and 2,390 |
| 60 | 32 | 2,190 (earlier runs: 1,300 to 1,940) | |
| 250 | 32 | | 2,380 (an earlier run: 2,000) |
| 1 (two runs) | 800 | 3,270 and 3,720 | |

In the run of 250 clusters, ten machines were cut off from the network at once and lost their unsynced
writes. They started again after 27 s, and their nodes caught up in 2 to 6 s. No cluster lost a commit.

| Nodes lost | Clusters | Longest time without a commit: minimum, median, maximum |
|---|---|---|
| None | 168 | 44, 152, 277 ms |
| One standby | 45 | 57, 154, 293 ms |
| Two standbys | 11 | 68, 136, 195 ms |
| The primary | 19 | 1.27, 1.40, 1.56 s |
| The primary and a standby, so no majority | 7 | 29.4, 29.7, 31.2 s |
