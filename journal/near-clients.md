# Idle session threads spin for near clients

## Problem

With 32 sessions of prepared statements, the warehouse reached 0.85 times PostgreSQL's rate and the hotel 0.95, while most cores
idled. The suspect was the commit, and the [group interval](group-interval.md) in particular. That was wrong: the interval is zero
below a queue delay of 0.5 ms. These are the mean numbers of the 32 sessions in each wait, in three runs:

| | On a thread | Waiting for one | For the client, in a transaction | For an earlier commit | For a row |
|---|---|---|---|---|---|
| Warehouse | 5.8-6.6 | 5.3-6.3 | 9.8-10.5 | 2.8-4.1 | 1.3-1.4 |
| Hotel | 6.8-7.4 | 7.0-7.8 | 3.7-4.5 | 1.9-4.0 | 0 |

A statement waited for a thread as long as it ran. Only the polling thread spun. Every other one slept as soon as the queue was empty,
and in a virtual machine a wakeup takes [about 40 µs](thread-placement.md), as long as a statement.

## Options

A quiet 32-core VM, with the method of `bench.session_counts --scale 6 --client-threads 16 --seconds 2 --warmup-seconds 1`, checked results,
and switches in one process. d90b43fc has the rejected ones. The cells are three runs' rates, and the range of the primary's µs per
transaction.

| First series | Warehouse | Hotel, 1,000/s |
|---|---|---|
| Unchanged | 3,325, 4,245, 4,523; 1,790-2,110 | 22.0, 21.1, 21.4; 380-410 |
| Unchanged, at the end of each run | 3,867, 4,287, 4,315; 1,930-2,140 | 22.1, 22.8, 22.2; 350-360 |
| Two idle threads spin beside the poll | 3,768, 4,612, 5,098; 1,850-2,020 | 25.4, 22.4, 24.4; 350-380 |
| Wake a thread for each job that no idle one will take | 3,130, 4,053, 4,221; 2,790-3,130 | 22.9, 23.5, 22.2; 500-530 |
| Both | 3,634, 3,786, 3,988; 3,010-3,110 | 22.1, 23.5, 23.4; 490-500 |
| Both, with four spinning threads and no batches | 3,941, 3,763, 4,259; 2,870-3,050 | 19.3, 23.4, 22.2; 510-530 |
| Threads [leave shared cores](thread-placement.md) | 3,966, 4,159, 4,347; 1,900-2,130 | 22.9, 22.8, 22.2; 340-360 |
| PostgreSQL 18 | 4,129, 4,236, 4,270; 3,050-3,110 | 23.5, 24.1, 23.2; 500-540 |

We had expected most from earlier wakeups. They cost half as much CPU time again, and the queue stayed as long.

| Spinning threads | Warehouse | Hotel, 1,000/s |
|---|---|---|
| None | 4,076, 4,475, 4,321; 1,920-1,990 | 24.6, 21.8, 24.1; 330-370 |
| 2 | 4,448, 4,956, 4,947; 1,880-2,000 | 26.0, 24.7, 25.9; 340-360 |
| 4, the first run after each load | 5,062, 5,255, 4,950; 1,870-2,110 | 28.1, 22.6, 25.1; 350-420 |
| 16 | 4,806, 4,874, 5,100; 2,410-2,440 | 27.5, 26.2, 26.9; 360-370 |
| PostgreSQL 18 | 3,681, 4,096, 4,312; 3,120-3,370 | 23.2, 24.9, 25.6; 510-540 |

## Decision

Up to a quarter of the threads spin, for 200 µs after their last job, and only while the sessions' mean cycle is under a millisecond.
That is 8 on this machine, between the last two variants, and none below four threads. They yield the core between their checks.

Three later runs timed that number on 32f4a33's server, prepared and with 32 sessions. The warehouse reached 4,407, 4,808 and 4,300/s against
PostgreSQL 18's 3,294, 3,776 and 3,572, and the hotel 24,170, 25,375 and 24,430 against 22,133, 22,443 and 21,339. Their ratios had been 0.85 and
0.95, on another VM.

## What remains

Three to five sessions still wait for a thread, and as many for [replay](commit-path-cpu.md#not-built) before a read. A commit takes about
1.1 ms: 0.5 for the local sync, 0.3 more for the quorum, 0.2-0.3 for replay, and 0.07 for the wakeup. A single client's commit was not
timed again.
