# Throttling bulk work by the transactions' queue delay

## Problem

On the reference setup, 60,000 transactions/s are within a fifth of the peak. An import or a report added 15-18 µs per commit, and
the clients' pools [fell a second behind](runs-0.4.0-peak-day.md#the-table-after-the-speed-work). The
[classes](workload-classes.md) did not prevent it, because they order only the session threads. A report runs mostly on the I/O
pool, and an import costs most after its statement, in replay, flushes and compactions.

## Design

The scheduler already averages the time that a transaction waits for a thread. That delay gives a **pressure** from 0 to 1, and
the pressure the rate of a token bucket of CPU time. The rate falls exponentially, from all cores to a 64th of them. Nothing is
integrated, so nothing winds up, and bulk work uses each dip of the load.

- **The pressure is stored as the time at which it will have decayed.** So one atomic serves all event loops, and an idle loop need
  not report.
- **Bulk writes have their own bucket,** which [admission](replay-admission.md) checks for its first waiter. In the statements' FIFO
  order, a transaction of 300 keys would wait behind 32 batches for 11 s. A key is charged 2.5 µs, from the import's one core for
  41,000 rows/s with nine keys. That also limits the flushes and compactions that it causes.
- **A worker waits only where it holds no mutex.** Waiting in each `yield_if_due` of an I/O thread would have been shorter, but a
  plain thread may call that under a mutex that replay needs. A readahead's caller waits for it.
- **A statement's first 20 ms are free.** Otherwise a query of 3 ms would queue behind every report.

A review by another model found two faults. A consumer that polled with SQL was throttled like a report, to 43,000
rows/s, so it could not have caught up. And a serial statement got 200 µs per turn, against a worker's whole step: 0.1 s of work
took 4.1 s. Polls are now exempt, and a turn is 2 ms.

## The thresholds

One quiet 32-core VM had the primary on six cores, three standbys on ten, and a gateway and 1,600 sessions on fourteen. They ran the
reserved basket mix on 400,000 parcels, with 1 ms before each statement. The peak was 82,400-83,800/s. Switches in one process
selected the variant for 3 s, after a gap of 1.5 s. The second of three runs had the reverse order. The clients checked each response, and
the tables were not checked. The import is the peak day's. All rows but the first also have a first version of the
[pauses](bulk-pacing.md).

| Import beside 85% of the peak | Commits, 1,000/s | Maximum, ms | Rows, 1,000/s |
|---|---|---|---|
| Nothing holds it | 65.9, 69.3, 67.1 | 286, 108, 335 | 72, 84, 72 |
| Only the pauses | 57.5, 67.7, 59.6 | 750*, 174, 696* | 69, 60, 67 |
| Pressure from 0.5 to 1.25 ms | 71.3, 69.1, 71.6 | 566*, 85, 238* | 62, 75, 72 |
| **From 0.3 to 0.8 ms** | 70.3, 69.8, 70.8 | 104, 66, 104 | 34, 62, 36 |
| From 0.2 to 0.55 ms | 70.8, 69.8, 71.1 | 91, 98, 69 | 14, 27, 28 |
| From 0.3 to 0.8 ms, RocksDB's threads at nice 5 | 70.3, 69.6, 70.8 | 77, 76, 103 | 38, 65, 27 |
| No import | 70.1, 70.2, 71.3 | 52, 43, 49 | |

An asterisk marks a variant that followed one with a backlog, and probably inherited some of it.

| Beside half of the peak, 1,000 rows/s | No throttle | From 0.3 ms | From 0.2 ms |
|---|---|---|---|
| Import, against nothing holding it | 94, 80, 79 | 66, 93, 69 | 50, 100, 61 |
| Report | 557, 580, 481 | 641, 643, 461 | 551, 737, 461 |

So the import keeps at least 70% with the chosen thresholds, and once only 53% with the lower ones. The maxima were 49-80 ms in all variants.

**The first thresholds were a wrong guess,** from the reference setup's delays of 0.6 ms without an import and 2 ms with one. Here the
delay is only 0.75 ms at the peak, since sessions also wait for their commits. An earlier series with those thresholds had maxima of
134-362 ms, against 152-312 without a throttle. The mean delay is 0.05-0.1 ms at half of the peak, and 0.2-0.3 ms at 85%.

## On the reference setup

One run each at 60,000/s, with checked results and cached data. [The final figures](runs-0.4.0-final.md) have the tables of where the
time goes.

| Maximum, ms | consumers | import | reports | index | switchover | Imported rows/s |
|---|---|---|---|---|---|---|
| Before | 190 | 1,328 | 1,441 | 1,655 | 1,979 | 38,800 |
| From 0.5 ms, down to a 32nd; began with a backlog | 945 | 792 | 1,019 | 190 | 260 | 16,200 |
| From 0.3 ms, down to a 64th | 110 | 105 | 126 | 89 | 211 | 18,500 |
| Before, with up to 0.9 stolen cores | 1,681 | 4,582 | 5,997 | 6,375 | 6,300 | 33,000 |
| From 0.3 ms, again | 134 | 121 | 133 | 123 | 211 | 22,000 |
| The same at 35,000/s | 103 | 176 | 125 | 82 | 179 | 43,700 |
| Before, at 35,000/s | 65 | 132 | 139 | 123 | 236 | 50,200 |

The hosts' speed varies: in `consumers`, where the throttle has nothing to do, the queue took 2.4-3.4 ms per commit in the chosen
build's runs, and 6.4-8.1 ms in the others. So part of the difference is the host's. The import added 3-5 µs per commit instead of 12-22,
and reports 3-4 µs. At about half of the peak, the import kept 87% of its rate.

## Kernel priorities

| Option | Verdict |
|---|---|
| Nice 5 or 10 for flushes and compactions | Set from outside. With the throttle, 5 changed nothing (above). 10 had maxima of 97-170 ms against 134-362 with the first thresholds, and 166-306 against 152-312 without a throttle. Not kept: an unprivileged process cannot raise the priority again when the store falls behind. |
| `SCHED_IDLE` for them | Not built. It has the same fault, and such a thread can hold RocksDB's mutex. |
| A higher priority for replay, replication and the flusher | Not built. It needs a capability, and they already have [short slices](peak-day-cpu.md). |

These three threads still wait for a core about as long as they run, while 1.2-1.8 cores idle.

## What remains

- An order still waits for one whole batch. At half of the peak, an import raises the median from 3-4 to 9-12 ms.
- The queue for replay is no signal of its own. It counts only through the burst of sessions that follows a batch, and through the pauses.
- Any cause of a queue throttles bulk work, also another process on the same cores.
- The sort of an index build is charged but not interrupted, and a readahead's wait cannot be canceled. That wait is about 25 ms for
  each other throttled scan, by calculation.
- The index build's gain was not separated from the host's noise, and statistics were not measured alone.
