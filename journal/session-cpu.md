# The CPU time of a transaction, from the socket to the WAL

## Problem

The target is half of 0.1.0's CPU time per transaction, on any schema. **It is missed.** A profile of the
primary under the order mix at 29b5d90, on 32 shared cores, divided its 122 µs as follows.

| Part | µs |
|---|---|
| `send`, 2.2 calls. On loopback it includes delivery and the wakeup of the client | 34 |
| `recv` and `epoll_pwait2` | 6 |
| Futexes, context switches and interrupts | 10 |
| RocksDB's `Get`, half of it for the keys of inserts | 19 |
| The rest of the session threads | 39 |
| Replication, replay, WAL syncs and compaction | 14 |

Sockets alone take 40 of the 61 µs that the target allows. No function of ours exceeded 1.8 µs. The largest
were each the first to touch some object: the map of prepared statements, a coroutine's stack, a lock entry.

## Method

One binary varied from 120 to 157 µs between runs on that VM, which hides any single change. A measurement
build therefore read its switches from a shared memory page. A script outside the repository changed them
every 0.24 s in random order under one continuous load, ten times for each variant. "By itself" gives medians
of the session threads' CPU time per transaction. Their quartiles are 1-5% away, so a gain of 2% is only an
indication. pgbench had 16 threads and 800 sessions. The workloads are those of `bench.schemas`.

## Each change by itself

| Switched off | Mix, µs | Ledger, µs |
|---|---|---|
| Nothing | 96.9 | 182.3 |
| Prefetching the live stack of a coroutine that resumes (2d8cb17) | 99.4 | 181.7 |
| Prefetching the session's heap objects (0cd009c) | 100.9 | 185.0 |
| Stages: all sessions of a batch receive, then execute, then send (0cd009c) | 101.0 | 191.7 |
| Batches, and with them stages (2d8cb17) | 101.0 | 192.2 |
| Weak table locks in the session (4af022d) | 99.2 | 184.2 |
| All five | 108.4 | 199.3 |
| 29b5d90, in a separate run | 113.5 | 220.6 |

A batch gains nothing by taking the scheduler's mutex less often. Its whole gain comes from the stages,
presumably because the kernel's code and ours evict each other less from the instruction cache and the branch
predictor. The VM has no counters to confirm that. Batches could bring back the stall that
[one shared queue](session-scheduling.md) removed, so the rest of a batch returns to the queue when one step
has taken 200 µs, and an urgent job interrupts a batch.

The difference between the last two rows belongs to changes without a switch: wakeups that are submitted
together, an array of waiters in `Watermark`, a mutex that spins for 8 µs, and the transaction, the unnamed
portal and five settings inside the session. Futex calls fell from about 10 to under 2 µs of a ledger
transaction.

| Other changes | Workload | Without, µs | With, µs |
|---|---|---|---|
| A replica of the plan cache per core (6510753) | One unprepared point read | 24.6 at 622,000/s | 21.4 at 733,000/s |
| The same | Warehouse | 1,398 | 1,401 |
| A filter before the search of the write set (5df444e) | Warehouse | 1,426 | 1,401 |
| Recent statements in the session (5df444e), with much CPU steal | Ledger | 243 | 238 |
| No `ERR_clear_error` on an empty queue, and no second `SSL_read` (2d8cb17) | Mix with TLS | 120.7 | 120.4 |

TLS adds 14-30 µs to a mix transaction of 0.1.0, and 20-23 µs now. OpenSSL's memory BIOs and record buffers
were about 3 µs of its profile, but removing them (40d22f2) shows no gain in those totals. It stays, because an
idle connection no longer has the buffers. [Statement templates](statement-templates.md) have their own entry.

## Rejected

| Design | Result |
|---|---|
| io_uring with multishot receives, registered files and one call per 8 requests (d0104d8, an echo server) | 8.0-8.6 µs per round trip, against 9.1-9.8 with epoll. That is 3% of a mix transaction, because TCP costs far more than entering the kernel. Container runtimes block io_uring by default, so it would be a second code path. |
| Batches of the jobs that last ran on the thread (e811c11) | 273 against 238 µs for the ledger, with 70% more context switches. |
| One event loop per thread, for perfect affinity (the design before b8a9d7f, with stages) | 205 against 209 µs with 10 threads, and 190 against 194 with 6. We had expected cache misses between cores to be most of our share. |
| Transparent huge pages for the heap | No gain in two runs. |
| Twice the backlog before a thread is woken, and a watchdog of 2 ms that reacts only to old jobs | 76 against 91 µs at 20,000 orders/s. Even with the old timeout, it lowers the peak of point reads from 733,000 to 570,000/s. |
| Polling every 150 µs instead of 50 | 23.6 against 21.4 µs per point read. |
| Batches four times as large | No difference. |
| Point statements as flat programs over encoded rows | Not built. Without reads and locks, the executor is 6 of the mix's 122 µs, so a second implementation of it could gain 3% at most. |
| A gateway | The primary needs 93 µs, of which 3 are `send` and `recv`. The gateway needs 62, and the mix reached only 50,000/s. |

The affinity and huge page runs had much CPU steal, so only a large gain would have shown.

## Result

0.1.0 and 5423ca5 ran alternately, three times for 3 s after 3 s of warmup, without consumers. These runs
failed on any error, but their tables were not checked. The newer commit also has the
[key filter](key-filter.md) and [stream pacing](stream-pacing.md).

| Workload | Version | 1,000 commits/s | Primary, µs | All nodes, µs |
|---|---|---|---|---|
| Mix | 0.1.0 | 108, 96, 110 | 125, 130, 117 | 158, 166, 153 |
| | 5423ca5 | 116, 127, 132 | 101, 90, 96 | 130, 119, 123 |
| Mix with TLS | 0.1.0 | 87, 85, 90 | 150, 144, 147 | 187, 179, 183 |
| | 5423ca5 | 99, 107, 111 | 122, 114, 116 | 151, 144, 143 |
| Ledger, pipelined | 0.1.0 | 96, 83, 95 | 140, 144, 142 | 203, 200, 204 |
| | 5423ca5 | 100, 101, 101 | 94, 85, 91 | 144, 130, 137 |
| Warehouse, 128 sessions | 0.1.0 | 5.2, 6.0, 5.9 | 1,695, 1,762, 1,669 | 2,061, 2,115, 2,021 |
| | 5423ca5 | 6.2, 6.2, 6.7 | 1,629, 1,605, 1,430 | 1,881, 1,820, 1,635 |
| Forum, not tuned to; one checked run | 0.1.0 | 44 | 264 | 332 |
| | 5423ca5 | 65 | 191 | 225 |

At 20,000 orders/s the mix takes 145 µs on the primary and 210 on all nodes, against 162 and 289. With a switch
every second, two runs of 10 s had a p99.9 of 4.9 ms, 2.2 times the ceiling's, and maximums of 15 and 37 ms.
In one of them the p99.9 in switches exceeded 1.2 times that between them.

## What remains

- The warehouse gains least. About 40% of it is the kernel, and its largest other cost is the first read of a
  row from RocksDB.
- With 64 sessions the warehouse uses only 7 of 32 cores, and reaches 1.3 times PostgreSQL's rate with a third
  of its CPU time. A backlog of 8 statements per thread delays each round trip while row locks are held.
  Waking threads earlier [later raised that rate](peak-day-cpu.md#few-sessions-with-many-statements), at a cost in CPU time.
- The pipelined ledger reached 60,000/s instead of 100,000 in the checked run, in which pgbench wrote its log
  to the servers' disk. We suspected that log, but a run (`2f34b4c:journal/runs-0.2.0-loopback.md`) with
  `--client-directory` reached 57,804. The cause is unknown.
