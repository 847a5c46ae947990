# Row locks by contention

## Problem

Orders of three skewed rows, without reservations, kept under half of their goodput from 64 to 5,000 sessions. Row queues were
first come, first served, so the holder of a hot row joined the end of its next row's queue.

The **limit** is the rate at which the busiest row is locked all the time, counting only the delay that the client adds before each
statement. `bench.contention` prints it. The position of the busiest row in the key order decides how orders convoy, and
`load_generator` always had it first, where the order of a queue does not matter. `--sku-offset 94000` puts it last.

## Options

A throwaway discrete-event model of the basket mix compared nine policies, on four permutations of the keys, without CPU costs. The
table has the worst of the three random permutations at 5,000 sessions.

| Grant first to | Share of the limit | Slowest order, in round trips |
|---|---|---|
| The first in the queue | 84% | 51,000 |
| The oldest transaction | 87% | 43,000 |
| One that blocks any other | 98% | 18,300 |
| The one that blocks the most, directly; or transitively | 97%; 97% | 18,300; 18,300 |
| The same, multiplied by its wait time | 88%; 96% | 41,100; 20,300 |
| The one with the most locks | 97% | 21,400 |
| **The one with the oldest transaction among itself and all that it blocks** | 98% | 11,000 |

The starting design was a count of blocked transactions with aging. It has the same goodput as the last row, but a count changes with
every arrival, along chains that cross shards. A time only falls, and is its own aging: finitely many transactions are older.

- The time is that of the first **wait**, not of `BEGIN`. So sessions that each wait once are served in order, as in PostgreSQL.
- A waiter lowers the time of the holders. One that is itself waiting wakes and requeues its own request, which passes the time on.
  No thread holds two shards, and a release still takes the head of a sorted queue.
- A holder also becomes urgent for the scheduler. That was not timed separately.

## Results

A quiet 32-core VM, with four nodes and the client on 16 cores and another benchmark on the rest. The basket mix, three alternating
runs of 3 s, with the totals checked:

| Delay | Sessions | Before (42b13d7): rate; of the limit; maximum | After (65d6e66) |
|---|---|---|---|
| 0.5 ms | 64 | 12,600-13,100/s; 56-58%; 119-124 ms | 14,200-14,600/s; 62-65%; 40-47 ms |
| 0.5 ms | 5,000 | 4,800-5,300/s; 22-24%; 11.4-11.7 s | 12,100-13,800/s; 54-63%; 3.2-3.5 s |
| 2 ms, one run | 64; 5,000 | | 4,493/s, 80%; 4,717/s, 83% |

At the reference setup's round trip that just meets the target of 80%, and at 0.5 ms it **misses**. The limit ignores the loopback's
own round trip. Sessions waited for their client for about 0.67 ms per statement instead of 0.5, and for a thread for about 0.18 ms.
Those two explain the figure at 64 sessions.

The model was wrong about the size of the problem: it gave the old queue at least 84% of the limit. It had other permutations, and
no cost for a handoff.

## Overload

A wrong guess: the earlier fall to 51% of the peak at 5,000 sessions was blamed on the scheduler. It does not occur with
`load_generator`, also before these changes (38,100, 45,300 and 42,400/s from 200, 800 and 5,000 sessions on eight cores), so the
likely cause was pgbench's poll of all its sockets. The unthrottled mix now has 89,600-98,700/s from 800 sessions and
97,000-99,500/s from 5,000, in three runs on 16 cores. These are closed loops, which offer more than any fixed rate.

**Open transactions before new ones** (5f0a7e0, reverted) gave the first 32 wakeups after `BEGIN` a queue of their own. In one run,
checkouts from 2,400 sessions made 22,800/s against 25,400/s, and the mix from 5,000 made 73,100/s against 103,800/s. Two further
runs exceeded the benchmark's timeout, which the first met by 0.1 s, and printed nothing. The holders that matter are urgent anyway.

## Reservations

Checkouts were reported to saturate at 13,000-17,000/s beside idle cores. With `load_generator` they reach 25,100-28,400/s from 800
sessions, and then use all 16 cores, at 33 µs of the primary per statement. The profile is flat, and no lock wait is among the
largest waits.

- **A read waited for the last commit of any row that its transaction had reserved or referenced.** Checking the conditions on the
  confirmed row is not enough to drop that wait: between a pending sale and a pending delivery, a read could show a negative
  stock. The lock entry now records since when its pending commits have only moved each column in one direction. A reservation or
  foreign key check depends only on the commits before that. A foreign key must still depend on an ordinary write, which may have
  been an application's mutex. Reads still wait for the replay of what was committed before they began. With 200
  sessions over loopback, the wait was 1.8-2.3 ms of a checkout's 24-30, and left the three largest waits. Two alternating runs show
  no change in the rate (8,400 and 6,600/s before, 7,700 and 7,300/s after). Slower commits, which should gain more, were not timed.
- The bounds of a `bigint` exceeded 64 bits, so each reservation computed with decimal strings, and each bound had a tree node. They
  are now 128-bit integers, and equal ones share a node. The two had 6% of the primary's profile; the gain was not timed.

## The view

`walshift_row_waits` keeps 32 rows per shard. A new row replaces the least and inherits its rank, so yesterday's hot rows do not stay
forever. For the suggestion, an `UPDATE` that has waited asks the reservation planner whether it could have reserved. That runs under
the hot lock, so only a row's first 32 waits do it, and every 32nd after.
