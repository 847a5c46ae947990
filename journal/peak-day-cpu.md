# The primary's CPU time on a peak day

## Problem

The target is 30 µs per transaction of the reserved mix through gateways, half of what it took. **It is missed:** the
changes below, with the cheaper [reservations](reservable-columns.md) and replay of the same days, save about a fifth.

At ebcbfb4c, the reserved basket mix took 94 µs at 81,000/s on 8 cores. A transaction has 2.8 statements and wakes its
session 3.8 times. Callgrind counts roughly 100,000 instructions in the sessions, so a core retires about one in two cycles.

| Part | Share of the primary, % |
|---|---|
| Executing statements, of which 10 are reservations | 31 |
| Commits, of which 4 write the reserved rows | 15 |
| Responses, of which 6 are resume points and sequence values | 8 |
| Other protocol work, mostly the first access to a session's state | 13 |
| The scheduler, the link and its sockets | 13 |
| Replay; replication; WAL syncs; flushes | 7; 3; 3; 2 |
| Statistics of young tables, with their reads | 5 |

No function exceeded 2.3%. One thread with 150 sessions needed as much time as eight threads with 2,400, so cache
lines that move between cores are not the main cost.

## Method

The VM has no performance counters, and other work kept its load between 45 and 160. Each variant had its own cluster,
gateways and 2,400 unthrottled sessions. The primaries shared reserved cores, and the load generators were stopped and
continued in turn, 10-24 times for 0.5 s. Figures are medians of the paired ratios. Their quartiles are 5-8% away, and
two equal binaries gave 1.005, so a gain of 2% is only an indication. These runs failed on a wrong response, but their
tables were not checked.

## Each change by itself

| Change | Gain |
|---|---|
| [Huge pages](huge-pages.md) for the resident heap | 5.5% of the sessions' time |
| Resume points compare versions instead of encodings; a link wakes 16 streams at once, and an empty read takes no mutex; statements know their kind (161ddd7) | 7% together. In the profile, responses fell from 8.4% to 4.0%. |
| A batch prefetches the pages of all its sessions first (0be0882) | 6.4%, of which the stacks are 3.4 |
| Gateways send in a stage of their own, and prefetch likewise | 2-3% of their time |
| Time slices of 100 µs for replication, the WAL flusher and replay | The first two wait 0.11 and 0.14 cores' time for a core, instead of 0.25 each |
| Spinning mutexes for the counters and for the readers of the key update log | Not measured alone. The latter were 1.6% of the profile. |

**Prefetches stall on a TLB miss.** We had assumed that they overlap with execution, but the one for a stack took 3.1%.
The misses of consecutive prefetches do overlap. So a session lists its addresses when it parks, and a batch touches
those of 16 sessions in one loop.

**Threads wait while cores idle** because these guests' kernels boot with `sched_vcpu_pack`, which keeps threads on few
cores. With four of eight cores idle, the flusher waited longer than it ran. A short slice lets it preempt. A nice value of
5 for the sessions helped less, and `SCHED_BATCH` not at all. Pinning each session thread halved its own wait, and gained
about 8% on dedicated VMs, but is wrong for a host with several nodes.

## Few sessions with many statements

The scheduler woke a thread only for a backlog of eight jobs each, which saves CPU time when thousands of sessions wait.
With 64 nearby clients, that queue is much of a round trip. The table has ratios of the rate of unprepared warehouse
transactions, with servers and pgbench on 8 cores, from three runs of 1 s each.

| Variant | 1 session | 8 | 32 |
|---|---|---|---|
| Backlog of one job per thread | 0.91 | 1.17 | 1.10 |
| No backlog | 0.87 | 1.20 | 1.08 |
| Polling for 150 µs before blocking | 1.44 | 1.05 | 1.10 |
| Backlog by cycle time, polling for 100 µs | 1.08 | 1.39 | 1.16 |
| The same with `sched_yield` between polls | 1.27 | 1.52 | 1.03 |
| The same for 200 µs (chosen, 10586f1) | 1.47 | 1.48 | 1.21 |

A fixed low backlog [costs](session-scheduling.md) 8% at 800 sessions. The scheduler therefore measures the mean interval
between two starts of a job, which is under a millisecond only for few and near clients. With 2,400 sessions the change
gave 0.97 times the CPU time. When other processes later saturated those 8 cores, one session gained nothing.

## Result

ebcbfb4c against 0be0882, by the method above, with one node on three cores:

| Workload | Sessions, µs | Ratio | Whole primary, µs | Ratio | Gateways' ratio |
|---|---|---|---|---|---|
| Reserved basket mix | 67, 53 | 0.76 | 84, 72 | 0.82 | 0.97 |
| Reserved mix | 53, 39 | 0.76 | 68, 55 | 0.80 | 1.08 |
| Checkouts | 284, 220 | 0.78 | 359, 281 | 0.87 | 0.99 |

The same commits ran alternately on a 32-core VM of their own, with four nodes, checked results and runs of 3-4 s. An
asterisk marks a run whose CPUs waited 58-253 s for the host's. The others waited under 34 s, and the second series under 19.

| Workload | ebcbfb4c, 1,000/s | µs | 0be0882, 1,000/s | µs |
|---|---|---|---|---|
| Reserved basket mix, one gateway | 86, 74, 64* | 107, 113, 116* | 97*, 88, 36* | 91*, 99, 123* |
| Warehouse, unprepared, 64 sessions | 4.5, 3.9, 4.0* | 1,682, 2,193, 1,795* | 2.8*, 6.4, 4.6* | 2,729*, 1,976, 2,343* |
| The same, second series | 4.3, 4.4, 4.3, 4.5 | 1,617-1,744 | 5.6, 6.1, 6.2, 6.3 | 2,065-2,156 |
| Checkouts, 800 direct sessions, second series | 33, 36, 39, 39 | 396-450 | 28, 36, 40, 39 | 392-509 |

The warehouse gains 42% for 28% more CPU time, which includes the polling. PostgreSQL 15 reached 3,400-3,600/s with
4,300-4,500 µs in the first series. Direct checkouts gain nothing, and leave 6-7 of 32 cores idle. With 128 sessions they
reached 6,500-10,000/s with 25 cores idle, but so did `ceiling_server`: `load_generator` starts a thread for each 100 sessions.

Beside PostgreSQL 18, with three nodes each and pgbench on 8 busy cores, these are the medians of five paired ratios of
the rate, in runs of 1 s. The forum uses the extended protocol without named statements.

| Workload | Sessions | ebcbfb4c | 0be0882 |
|---|---|---|---|
| Warehouse | 1; 32 | 2.06; 1.45 | 2.02; 1.68 |
| Forum, not tuned to | 1; 32 | 1.68; 1.70 | 3.23; 1.79 |

## What failed

| Design | Result |
|---|---|
| The session and its connection on the heap, and a prefetch of only 2.5 KiB of the stack | 1.01 and 1.02. The misses moved. |
| Prefetching a whole cached row before comparing its key | 2.4% of the profile instead of 2.3% |
| 90% of the block cache for indexes and filters, instead of half | 1.80 instead of 1.87 block reads per commit, and 1.01 times the CPU time |
| Also uncompressed indexes | 0.99 |

The last two had 8 million parcels and a budget of 64 MB, with the files in the page cache. There the sessions need about
99 µs instead of 58. With 12 million and 96 MB, RocksDB's `Get` was 19% of the primary (filters 7), `preadv2` 4% and
decompression about 4%. Reads from the disk itself were not profiled.

## What stands in the way

- **The profile is flat.** The largest instruction had 2.1% before the batched prefetch, and the 45 largest had 16% together.
- **A profile-guided build** gained [8-13%](build-flags.md). It needs a second build, which takes two minutes on 32 cores.
- **A gateway needs as much as the primary,** 55-65 µs on loopback. About two thirds are the kernel: a `recv` and a `send`
  for each statement.
- **Each read waits for replay** to reach the commit LSN, because a standby may already show those commits. An unsafe build
  without that wait ran the warehouse 6% faster with 8 sessions and 11% with 32. Waiting only for the highest commit LSN
  that has left the primary seemed safe if every stream, heartbeat, seed and archive recorded it, but [is not](commit-path-cpu.md).
- **A commit wakes its session once more,** only to release its locks and send a response that is already known.
- Statistics cost 5% only while tables keep doubling: after 8 s of load they took under 2% in most runs. They are unchanged.
- One session's single-row commit was not slower here: 930-1,230/s against PostgreSQL 18's 490-790/s, on three nodes each.

## The unreserved mix against 2f34b4c

`python3 -m bench --no-postgres --targets T2 --seconds 12 --client-threads 8`, alternately on 32 cores, with direct sessions,
three consumers and checked results:

| Commit | Commits/s (steal) | Consumers' catch-up, s |
|---|---|---|
| 2f34b4c | 118,410 (0.3%); 127,315 (0.1%); 120,853 (0.7%) | 1.0-1.2 |
| 7b53f30 | 117,258 (0.2%); 101,560 (1.4%); 115,406 (0.1%) | 0.1-0.4 |

The median is 4.5% lower, so the gains through gateways do not reach this load. A quarter of the machine is idle in both. The newer
build's consumers stay closer, which costs time during the run; whether that explains the difference was not measured.
