# Sessions on threads that share one queue

## Problem

Each session belonged to one of eight Asio event loops. On an idle 8-core VM with all four nodes and
pgbench, the mix peaked at 12,000 to 16,000 commits/s while 30% of the CPU time was idle. The profile
showed nothing to remove. `/proc/PID/task/*/schedstat` did: the session threads ran for 1.7 cores and
**waited in a run queue for 4.6**. The guest kernel often places a woken thread on a busy core, where it
stays for up to a tick (4 ms).

One row is in 2.4% of the transactions and is locked across a client round trip
([hot-row-handoff.md](hot-row-handoff.md)). Each handoff needed one particular loop to get a core twice, for
the grant and for the COMMIT. The rate of 16,000/s means 2.6 ms per handoff.

## Changes within the old design

One 12 s run each on one 8-core VM at 48440ce, so differences of 20% are noise.

| Variant | Peak mix, commits/s |
|---|---|
| Eight loops | 12,400 (under `perf`) |
| Two loops; three loops | 15,900; 20,200 |
| Each loop pinned to a core | 23,700 |
| 100 µs time slices (`sched_setattr`); also pinned | 20,900; 20,600 |
| `SCHED_BATCH` | 17,700 |

None removes the cause, and pinning is wrong on a machine with many nodes.

## Options

| Option | Verdict |
|---|---|
| Defer a blind UPDATE of a locked row until COMMIT, so that no lock spans a round trip | Not built. The command tag and a CHECK failure would come too early or too late, and an UPDATE would stop working as a mutex. |
| Run one `asio::io_context` on several threads | Not built. It wakes a thread for each queued handler and has no priorities. |
| Own scheduler on one epoll instance (b8a9d7f) | Chosen. |

All session threads now share one job queue, so a descheduled thread delays only the job that it has.
The next holder of a lock usually runs on the thread that released it, with no wakeup. A thread is woken
only for a backlog of 8 jobs per thread that is awake, or by a watchdog after 500 µs. A short `recv` counts
as having emptied the socket, which removes the third system call of each round trip.

On the same VM, one run each, with no other change:

| | Before | After |
|---|---|---|
| Peak mix | 12,400 | 32,200 |
| Peak scan | 41,500 | 66,200 |
| Mix offered at 20,000/s | 14,800/s | held, p99.9 24 ms |
| `ceiling_server` at 20,000/s | p99.9 13 ms, 1.4 cores | p99.9 2.1 ms, 0.9 cores |

The last row made T1 harder, because its limit is a multiple of the ceiling's latency.

The price is about 500 lines that Asio provided, and a rule: a session can change threads at any wait.
Compilers cache the address of a `thread_local` and of `errno` across calls, so the few functions that use
them near a wait are not inlined. The decoder's per-thread output cache had to become one per node.

## Each part by itself

Three runs of 4 s per variant, interleaved, on a quiet 32-core VM (560a421 with switches; 300,000 parcels,
no consumers). "8 cores" is the same VM under `taskset`; its first round had 2% CPU steal.

| Variant | 32 cores, 1,000 commits/s | 8 cores, 1,000 commits/s | 8 cores at 20,000/s: p99.9, ms |
|---|---|---|---|
| As chosen, with 100 µs time slices | 93, 95, 90 | 35, 50, 51 | 9.0, 5.8, 7.9 |
| No priority for the holder of a contended lock | 82, 86, 78 | 37, 48, 40 | |
| Default time slices | | 43, 57, 50 | 8.4, 5.0, 6.2 |
| Backlog of 2 | 91, 84, 82 | | |
| Watchdog after 150 µs | 95, 91, 95 | | |
| Transparent huge pages | 98, 95, 95 | 40, 52, 53 | |
| All nodes in one scheduling group | | 43, 52, 49 | 7.4, 6.4, 6.3 |
| At least 1 ms between WAL syncs | | 48, 53, 45 | 5.6, 4.4, 5.7 |

- **Priority** gains 13% on 32 cores and halves the p99.9 of an overloaded 8-core machine. Kept.
- **Short time slices** were a wrong guess from one run (48,000 against 32,000 to 41,000). They were
  committed in b8a9d7f and removed after this comparison.
- **Huge pages** gain about 4% and would inflate an idle node. Not kept.
- **Pacing the syncs** saves a fifth of the servers' CPU at 20,000/s (155-180 against 217-221 µs per commit),
  adds 0.4 ms to the median, and gains nothing at the peak, where groups are large anyway. It would limit one
  session to 1,000 commits/s. Not kept.

## How many threads a burst wakes

With `worker_threads = 12` on 32 cores, the mix reached 95,000-103,000 commits/s instead of 82,000-84,000, and
the session threads no longer waited in run queues (0.02 cores against 1.6). One group commit readies 300
sessions, which woke every thread for a few short jobs each. A lower limit would slow parallel queries, so
the backlog that wakes thread n + 1 became the larger of 8n and qn². Three interleaved runs, as above:

| q | Mix, 32 cores | Scan, 32 cores | Mix, 8 cores |
|---|---|---|---|
| 0 (before) | 92, 87, 87 | 186, 207, 162 | 57, 50, 47 |
| 2 (chosen) | 95, 100, 91 | 214, 193, 178 | 50, 56, 55 |
| 8 | 99, 94, 90 | 190, 154, 150 | 59, 55, 49 |
| 32 | 92, 89, 93 | 180, 153, 186 | |

The mix gains about 8% on 32 cores, with ranges that just overlap. The other columns show no difference
beyond their noise.

## Sessions that end together

T1's p99.9 was 49 ms, and all of its slow commits were in the last 100 ms, when pgbench's sessions
disconnect. We suspected the session registry and the slot service. A profile of those 100 ms showed one
core's worth of `munmap`: each stack cost about 130 µs in TLB shootdowns, under a lock of the address space,
so every session thread ended up waiting there.

Released stacks are now reused, or unmapped by a background thread at 500 per second (dd25b4f). The
slowest of the last 1,200 commits took 53, 49 and 55 ms before, and 5, 5 and 11 ms after.

## 5,000 sessions

Most of them queue for the busiest row, for longer than `deadlock_timeout`. Each then searched for a cycle
once a second with all 32 shards locked: about 4,000 stops of the lock table per second. A waiter now first
checks, under its own shard, whether any holder waits at all (dd25b4f). The mix went from 57,000, 62,000 and
56,000 commits/s to 88,000, 84,000 and 85,000, in alternating runs on 32 cores.

## Noise

A second series on the 8-core VM had to be discarded: the host took 1% to 30% of its CPU time, and the
same variant ranged from a p99.9 of 24 ms to 1.2 s. The benchmark has printed CPU steal since.

## Thirty minutes in rich mode

The first such run had a p99.9 of 64 ms and a maximum of 368 ms. We guessed that removing a hundred WAL
segments at once stalled the syncs. That was wrong: in a second run, which sampled the flushers' states every
2 ms, no sync took more than 31 ms, and commits took 17 and 95 ms. The first run had shared its VM with
another, on 16 cores with up to 32 session threads, because `hardware_concurrency` ignores the affinity mask
(fixed in 73d58a4). We did not separate these two causes.

## Details of the implementation

Sessions are stackful coroutines. They share one job queue and up to one thread per core; threads wake only as
the load needs them, and the holder of a contended lock runs first. Their code blocks in plain style on the
primitives of `src/runtime`, which also work on plain threads.
