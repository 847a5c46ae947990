# Handing over the busiest row

## Problem

About 2.4% of the mix updates one inventory row, and holds its lock across a client round trip, from the
UPDATE to the COMMIT. The whole mix therefore runs at about 42 times the rate at which that lock changes
hands. On an 8-core VM that other work had saturated, the unthrottled mix reached 16,500/s with a median
latency of 7 ms and a p99 of 1.8 s, which fits nearly all 800 sessions queueing for that row. On 32 cores,
5,000 sessions reached less than half the rate of 800.

Blaming the other work was a wrong guess. With that VM idle, one 14 s run of 4e65f5f at a target of 20,000/s,
directly after the load, reached 16,300/s. The four nodes used 4.3 cores and pgbench 1.7.

## Profile

One 5 s sample of that saturated run, so only the proportions mean something. CPU is in percent of a core.

| Threads | CPU | Largest costs |
|---|---|---|
| pgbench | 205 | |
| Primary's sessions | 219 | `epoll_wait` 29%, RocksDB `Get` 24%, `recv` 12%, `grant_waiters` 2% |
| Replay, per node | 35-41 | Searching the memtable's skip list 58% |
| WAL flusher, per node | 24-28 | |
| Replication, per node | 17-24 | |

`grant_waiters` is small in the profile, but it is serial: each release visited every waiter, under the
mutex that the next holder needs.

## Options

**Stop at the first blocked waiter** (be3cdb2, kept). The entry records which modes are waiting, and the
scan ends when all of them are blocked. Commits/s on a 32-core VM, 100,000 parcels, three alternating 5 s
runs:

| Sessions | Before (e4fda53) | After |
|---|---|---|
| 800 | 48,578; 48,295; 40,169 | 44,082; 45,863; 45,967 |
| 5,000 | 23,024; 21,777; 24,470 | 31,335; 31,606; 29,238 |

It gains 36% at 5,000 sessions and nothing measurable at 800. That is 68% of the rate at 800, against a
goal of 80%. The rewrite also dropped the call that clears a session's wait event, which only the
isolation tests noticed (fixed in 15c1194).

**Two event loops instead of eight**, to cut the time that they wait for a core. One run each at a target
of 20,000/s on the saturated VM: 14,200/s against 16,800/s. Not kept, and not conclusive.

**One job queue for all session threads, with priority for the lock's holder** removed the real cause, which
was the time that a loop waited for a core. See [session-scheduling.md](session-scheduling.md).

## 5,000 sessions

With that queue, nearly all of 5,000 sessions wait for the row, and the handoff seemed as slow as one pass of a
pgbench thread over its sockets. With 16 threads on 32 cores, three runs gave 71,000-75,000/s at 5,000
sessions (312 per thread) and 97,000-121,000/s at 800 (50 per thread); 800 sessions on 4 threads (200 per
thread) gave 90,000-95,000/s. The benchmark therefore gives each thread 200 sessions at both sizes.

That explanation was wrong, or incomplete. With 25 threads, two runs of c42a233 reached only 49% and 57% of
the rate at 800 sessions. Waits then last seconds, so the next suspect is the deadlock check.

Not tried: a deadlock check that does not lock every shard, which each waiter does once a second.
