# Isolation, overload and scaling on one machine

## Method

A quiet 32-core VM without steal, and a release build with the [throttle](background-throttle.md) and a first version of the
[pauses](bulk-pacing.md). **Each figure is one run.**

## Isolation

The primary had six cores, three standbys five, and the clients five. Two such clusters ran side by side. pgbench ran the unreserved mix
from 800 direct sessions at 35,000/s, which is about half of this setup's peak of 76,000/s on 83c7b1d; the peak was not measured again.
Latency counts from the scheduled start, in windows of 3-5 s. All totals and row counts matched, and the streams were not checked. The
last column is from an earlier stress test, at 20,000/s and on a loaded machine.

| Beside the mix | p50; p99.9; maximum, ms | The other work | Maximum on 83c7b1d |
|---|---|---|---|
| Nothing, five controls | 1.7-1.9; 6-8; 9-13 | | 6-32 |
| 800 TLS logins with an RSA key | 2.0; 11; 13 | All succeeded | 145 |
| 4,000 | 2.1; 29; 35 | All succeeded | 517 |
| 8 sessions insert 100 rows per batch, nine keys each | 6.1; 19; 28 | 77,700 rows/s | 95 |
| 8 sessions, 2,000 rows | 8.8; 28; 33 | 110,000 rows/s | 310 |
| 32 sessions, 2,000 rows | 10.8; 42; 56 | 103,000 rows/s | 4,183 |
| 8 sessions read `information_schema.columns`, 1,000 tables | 2.3; 11; 19 | 10,200 queries/s | 356 |
| The same, 10,000 tables | 1.9; 8; 11 | 11,300 queries/s | 1,290 |
| 50 consumers of one publication, on the primary | 2.4; 533; **695** | | |
| 50 with a row filter each | 2.3; 314; **394** | | |
| 200 with a row filter each | 4.4; 1,210; **1,349**, at 31,800/s | | 976 |
| 500 of one publication | 3.5; 15; 20 | Their lag was not recorded | 2,438 |
| Orders of three rows, 0.5 ms away, at 20,000/s: a lock wait | 2,668; 3,066; 3,071, at 13,400/s | | 7,780 |

The scripts print no p99. By p99.9, the 4,000 logins and the batches also **miss** twice the control's, with 3.9 and 2.3-5 times. Repricing,
a plain `CREATE INDEX` and the failover after a burst have no script, and were not run. [Admission](replay-admission.md#results) has the last one's
figure, 0.26-0.84 s.

**The consumers are the worst gap, and it is not fixed.** Two repetitions with 200 filters, at 25,000/s on shared cores, had maxima of
364 and 866 ms. On average 63-78 sessions waited for a row and 6-25 for a thread, and the slow transactions were late in the server, not
in pgbench's schedule. The busiest row is in 2.4% of the mix and is locked across a round trip, so at 35,000/s it has 1.2 ms for each
[handoff](hot-row-handoff.md). Consumers that keep up wake for each group of commits. In those repetitions six session threads were runnable
and three had a core, and the readers competed with pgbench. Which of the two slows the handoff was not separated. The 500 consumers
probably fell behind, and then got few large sends.

A limit on the sends per second of each stream, while rows are contended, would be the next design. It was not built. Reservations remove
that lock, but their only runs beside these consumers had a load average of 200. They fell 3.3 s behind, which shows nothing.

## Overload

The reserved basket mix through a gateway, with the setup of the [throttle's](background-throttle.md#the-thresholds) runs, in windows of 2-3 s.
The clients checked each response, and the tables were not checked. The term did not change.

| Load | Commits/s | Of the peak |
|---|---|---|
| 1,600 unthrottled sessions | 91,900 | |
| 4,900 sessions, offered three times that | 84,800 | 92% |
| 4,900 unthrottled sessions | 86,100, with a maximum of 168 ms | 94% |

## Scaling

The same load from 2,400 unthrottled sessions, with the standbys on six cores, and one gateway and the clients on ten:

| The primary's cores | 4 | 8 | 16 |
|---|---|---|---|
| Commits/s | 63,500 | 78,300 | 80,400 |
| Mean wait for a thread, ms | 1.46 | 0.29 | 0.19 |

Only four cores were saturated. The larger primaries had a short queue, and six cores reached more with fourteen for the clients. So these
figures measure the clients, the gateway or the standbys, and not the primary. 24 cores would leave eight for all of those, and were not run.
