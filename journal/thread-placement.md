# Session threads avoid each other's cores

## Problem

On the 8-core primary, session threads spent three cores' time runnable while 1.5 cores idled. The guests' kernel often
queues a woken thread behind a running one, and its load balancer separates them late. Pinning gained
[8%](runs-0.4.0-peak-day.md), but two nodes on one host would pin to the same cores.

A program in which a spinning thread woke four others for 600 µs each, on eight cores, showed the cause and an alternative:

| Affinity of the woken thread | Woken on the waker's core | Delay in µs: median, p90, p99 |
|---|---|---|
| All cores | 14% | 40, 264, 1,788 |
| One fixed core | 0 | 47, 150, 1,353 |
| All but those on which the program runs | 0 | 37, 67, 149 |

The last one still lets the kernel avoid other processes, and `sched_setaffinity` costs 2 µs for a blocked thread.

## Options

Three nodes on a 32-core VM, the primary alone on eight cores, with three gateways and the reserved basket mix. Switches in
one process alternated the variants five times for 0.5 s. Figures are medians of the paired ratios of the rate, with a noise
of about 5%. The clients checked each response, and the tables were not checked.

| Variant | 2,400 sessions | Also 1 ms away, 2 cores of steal | Beside two busy loops | All nodes on the eight cores | 32 direct sessions | 1 |
|---|---|---|---|---|---|---|
| Unchanged, commits/s | 78,400 | 42,900 | 65,500 | 56,200 | 20,100 | 1,200 |
| A: the waker excludes busy cores, also for the flusher and replay | 0.88 | 1.01 | | 1.02 | 0.98 | 0.93 |
| B: a session thread leaves a core that it shares | 1.05 | 1.16 | | | | |
| A and B | 1.10 | 1.20 | 0.97 | 1.07 | 0.93 | 0.87 |
| Also C: threads exclude busy cores before `epoll_wait` and `fdatasync` | 1.04 | 1.12 | 0.99 | 1.13 | 0.88 | 0.92 |
| A, B and C with six session threads | 1.08 | 1.14 | 1.09 | | | |

- **We expected the most from the flusher, replay and replication, and were wrong.** Their short slices already preempt a
  session thread. The exclusion sent them to the busy loops' cores, where the local sync took 3.9 ms instead of 1.2, and the
  quorum 8.0 instead of 1.0.
- **Few near clients lose.** Waking an idle virtual core takes 40 µs, which is longer than the waker usually continues.
- **Six threads** do the work of eight when the commit path needs the other two cores, but would slow reads by a quarter.

So B and A apply to the threads of an event loop only, and not while the mean cycle of its sessions is under a millisecond.
Long statements always use B.

## Result

On the reference setup, with cached data and the unthrottled reserved basket mix, two unchecked pairs of runs gave 68,200 and
52,700/s for 4403c5f, and 74,400 and 57,600/s for 41e0678, which has this change among others. At 45,000/s, a later build's
session threads still waited 1.8 cores' time for a core, instead of 3.1, beside 1.3 idle and 1.0 stolen cores.
