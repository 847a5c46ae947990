# Workload classes

## Problem

One urgency bit gave replication sessions strict priority. TLS handshakes and long statements shared the FIFO of
transactions. Beside the mix at 20,000/s, 500 consumers cut the orders to 8,900/s, and 4,000 logins stalled them for 0.8 s.

## Method

Release builds. The primary had six cores, three standbys two, and the clients four, on a shared 32-core machine whose
other work was not pinned. 800 sessions ran the mix at 20,000/s, and latency counts from the scheduled start. Each
figure is one run of 3-5 s, at a load average of 16-33. Every check of the totals passed.

| Beside the mix | Before: p99.9; maximum, ms | With classes |
|---|---|---|
| Nothing (two runs) | 6, 13; 8, 16 | 6, 6; 9, 10 |
| 800 logins, RSA-2048 | 163; 204 | 12; 14 |
| 4,000 logins | 751; 796 | 60; 73 |
| 50 consumers, one publication | 91; 110 | 20; 23 |
| 50 consumers with row filters | 63; 80 | 7; 10 |
| 200 consumers with row filters | 696; 704, at 17,800/s | 9; 12 |
| 500 consumers, one publication | 3,160; 3,219, at 8,900/s | 15; 18 |

The session threads used as many cores in both variants, except with 500 consumers (4.4 before, 3.8 and 0.9 of I/O
threads after).

## Options

| Option | Verdict |
|---|---|
| Strict priorities | Not built. Under overload no client could log in, and streams would stop. |
| A semaphore for handshakes | Not built. It helps one case, and leaves cores idle after a failover, when nothing else runs. |
| Fair queueing over all three classes | Not built. It would charge every transaction's step, and a stream would wait for its turn even within its share. |
| Threads with a low kernel priority | Not built. A descheduled thread can hold any of the sessions' mutexes. |
| A token bucket each for streams and background work | Chosen. A transaction pays two comparisons, and only the other classes' steps are timed. |

- **The shares are of the threads that are awake**, not of the limit. With 32 cores and three busy threads, a quarter
  of the limit would never bind. The values 1/4 and 1/8 were not varied.
- **Idle use counts against the share**, up to a debt of 10 ms. So a class that needs more than its share always follows
  transactions. A plain cap on the debt would let two saturated classes alternate by steps, which are 20 µs for a
  stream and 1 ms for a signature. Both classes therefore lose the same excess.
- **A statement's CPU time is its number of full time slices.** That needs no further clock read, and a descheduled thread
  adds one slice at most. Work that waits more often than every 200 µs is not counted, so `COPY` and concurrent index
  builds set their class themselves.
- **Any waiter promotes a lock holder**, whatever its own class. Inheriting the waiter's class would need a walk of the
  wait graph, because a transaction can later wait for that waiter. A holder that is already queued moves at once: behind 4,000
  handshakes, each of its slices would take a second.
- **Gateway links, resumed sessions and cancel requests** become transactions after their first packet.

## I/O pool

Background jobs could occupy all 64 threads. Transactions now have 64 of their own. Two pools would have been shorter,
but the second could fail to start its first thread at a limit on threads, which is fatal. Only a unit test shows the
effect; it was not measured with cold data.

## What remains

- **The overload has moved to the consumers.** In a later run, 500 of them were 19 MB behind after 22 MB of WAL, with orders
  under 21 ms. They used about 1.8 session cores and 1.3 of I/O threads, probably because streams that lag share no output.
  That run's case of 200 filters had a maximum of 1.7 s, beside a control of 0.55 s, while other work took the cores.
- The peak could not be compared on this machine: three alternating pairs ranged from 10,600 to 48,800/s with the load
  average (23-70), at 78-97 µs of session threads per transaction with either binary.
- The 73 ms of 4,000 logins were not profiled. A connection's first step, up to its first packet, is still a transaction.
- Session threads compete with the replay, WAL and replication threads in the kernel, whatever their class.
- Open transactions do not precede new ones, and the memory pools know no classes.
