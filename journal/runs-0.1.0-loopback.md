# Runs of 0.1.0 over loopback

These are the individual runs of release 0.1.0. [Performance](../docs/performance.md) has the current
figures and the method, and defines T1 to T9.

## Figures

T1-T3, T8 and T9 were measured at 77ef475 and the rest at ce2e9f8, with `--seconds 10`. All nodes and clients
ran on one VM with 32 AMD EPYC cores and 128 GiB, on a shared host, over loopback. fdatasync took
0.11-0.21 ms. CPU steal was at most 3.4%, except in the first run of T4 and T5 (up to 17%) and the third run
of T4-T7 and COST (up to 26%). A cell lists every run in order. Walshift, PostgreSQL and the tag `baseline`
alternated under the same benchmark program. Runs of 10 s do not show the sustained cost of checkpoints and
compactions.

| Measure | Walshift | PostgreSQL 18.6 | `baseline` | Target |
|---|---|---|---|---|
| T1 commits/s | 19,945†; 20,018; 20,035; 19,987; 20,024; 20,122 | 16,909; 17,623; 16,615 | 19,949; 20,038†; 20,095; 20,064; 20,049; 19,909 | Met |
| T1 maximum, ms | 14†; 9.4; 7.1; 7.4; 13; 8.0 | 2,254; 1,462; 1,885 | 72; 90†; 74; 85; 68; 71 | Met |
| T1 p99.9, ms | 9.1†; 5.6; 4.8; 5.0; 7.6; 5.2 | 2,111; 1,272; 1,751 | 43; 45†; 41; 44; 37; 47 | **Missed** in two runs: about 4x and 3.6x the ceiling; otherwise 2.1-2.6x |
| T1 p99.9 in switches, ms | 12.7†; 5.0; 4.5; 5.5; 8.4; 4.6 | | 5.9; 76†; 15; 5.3; 13; 46 | **Missed** in one run: 2.0x that between; otherwise 0.86-1.17x |
| T1 p99.9 between switches, ms | 6.3†; 5.8; 4.9; 4.9; 7.1; 5.3 | | 46; 6.7†; 44; 48; 41; 47 | |
| T2 commits/s | 104,001; 107,894; 101,676 | 17,057; 17,643; 16,802 | 80,179; 71,468; 71,083 | Met: 6.1x |
| T2 catch-up, s | 0.17; 0.26; 0.09 | 0.18; 0.31; 0.06 | 0.07; 0.06; 0.07 | Met |
| T3 commits/s | 148,033; 153,570; 146,823 | 27,393; 28,097; 27,845 | 108,462; 120,319; 108,592 | Met: 5.3-5.5x |
| T3 catch-up, s | 0.39; 0.79; 0.09 | 0.40; 1.13; 1.24 | 0.67; 0.86; 0.44 | Met |
| T4 median under the mix, ms | 15; 6.0; 15 | 7,019; 6,977; 7,240 | | Met |
| T4 p99 under the mix, ms | 47; 19; 29 | 7,019; 6,977; 7,240 | | Met: 0.5-1.2x commit p99 |
| T4 median under scans, ms | 5.4; 6.3; 10.4 | 285; 207; 211 | | Met: 0.019-0.049x |
| T4 p99 under scans, ms | 19; 29; 20 | 390; 284; 969 | | Met: 1.2-1.8x commit p99 |
| T5 pg_recvlogical, transactions/s | 152,399; 161,776; 144,451 | 31,136; 32,636; 26,134 | | Met: 4.9-5.5x |
| T5 counting client, transactions/s | 627,106; 842,942; 554,321 | 23,245; 28,495; 23,379 | | Met: 24-30x |
| T6 pg_recvlogical, CPU/row, us | 12.1; 12.1; 13.3 | 56.4; 56.5; 55.5 | | **Missed**: 0.21-0.24x |
| T6 pg_recvlogical, delivery p99, ms | 5.7; 6.2; 6.0 | 4.7; 4.9; 6.1 | | Met: 1.4-1.7x commit p99 |
| T6 counting clients, CPU/row, us | 3.0; 3.0; 3.1 | 29.0; 28.3; 31.3 | | Met: 0.10x |
| T6 counting clients, delivery p99, ms | 18; 12; 21 | 22; 28; 23 | | Met: 1.0x commit p99 |
| T7 lean, bytes/transaction | 67; 68; 67 | 493; 495; 495 | | Met: 0.14x |
| T7 rich, bytes/transaction | 234; 234; 234 | 519; 522; 515 | | Met: 0.45x |
| T8 switchover, ms | 60; 72; 63 | | | Met |
| T8 SIGKILL, ms | 230; 283; 292 | | | Met |
| T8 SIGSTOP, ms | 1,227; 1,258; 1,249 | | | Met |
| T9 KiB/idle session | 24; 24; 24 | | | Met |
| T9 commits/s at 800 sessions | 107,172; 111,934; 116,796 | | | |
| T9 commits/s at 5,000 sessions | 74,565; 83,466; 89,383 | | | **Missed**: 70-77% |

† **These two consecutive runs failed the checker**, and ended before the ceiling, PostgreSQL, T2 and T3: a slot
delivered an order that, by pgbench's timestamps, lay outside its lifetime. An injected step of the wall clock
gives that version of the checker the same failure. The clock was not monitored in those runs.

The ceiling's p99.9 in T1 was 1.9-2.3 ms. It reached 237,380-279,985 commits/s in T2, and 580,185-629,221 in
T3. PostgreSQL does not sustain T1's rate, so its latency is queueing and grows with the run's duration; with
T6's counting clients it sustained 5,523-6,858 of 20,000 commits/s. It was faster with 64 sessions than with
800 in every run of T2 and T3.

Rich mode writes 3.5x the WAL of lean mode. Its cost in CPU time and throughput, without decoding and
delivery, is smaller than the variation between runs (`--targets COST`):

| Unthrottled mix | Lean | Rich | Rich over lean |
|---|---|---|---|
| WAL bytes/transaction | 68.6; 68.5; 68.4 | 238; 238; 237 | 3.5; 3.5; 3.5 |
| CPU time of all nodes per transaction, us | 170; 158; 198 | 164; 165; 180 | 0.96; 1.04; 0.91 |
| Commits/s | 97,572; 106,130; 66,087 | 104,915; 100,687; 87,181 | 1.08; 0.95; 1.32 |

**On 8 cores**, shared by all nodes and clients, the ratios are **missed**. These are medians and ranges of
three runs of f34789a with `--seconds 12` (fdatasync 0.12 ms, steal 0.3-17%):

| Measure | Walshift | PostgreSQL 18.6 | Ceiling |
|---|---|---|---|
| T1 commits/s | 19,993 (19,959-20,011) | 10,691 (9,290-10,953) | |
| T1 p99.9, ms | 61 (42-69) | | 5.2 (2.3-5.7) |
| T1 maximum, ms | 79 (67-128) | | 13 (5-19) |
| T2 commits/s | 30,347 (29,966-31,246) | 10,956 (5,370-11,309) | 115,701 (102,680-149,211) |
| T3 commits/s | 55,064 (50,470-58,464) | 15,748 (15,720-16,092) | 296,546 (286,790-315,249) |

## Thirty-minute runs

`bench.endurance switches` is T1. In `bench.endurance rich` a slot always exists: every five minutes, one
consumer drains the backlog since the previous drain while another copies all tables from its slot's
snapshot, both on the primary. Each node's metrics are sampled every second, into a CSV file beside the
latency plot. The rich run's client files need about 20 GB, and its check takes about five minutes.

One run of each, on a VM with 32 AMD EPYC cores and one disk, over loopback. `switches` ran at 7856a33 on all
cores (fdatasync 0.14 ms, steal 3.5%). `rich` ran at 73d58a4 on 24 cores, while other benchmarks used the rest
(0.25 ms, 3.1%). The ceiling ran for 30 s before each, with at most 0.14% steal.

| Measure | `switches` | `rich` |
|---|---|---|
| Commits/s | 20,004 | 20,004 |
| Median, p99.9 and maximum, ms | 1.7; 17.5; 79 | 1.6; 16.6; 95 |
| Ceiling's p99.9, ms | 2.5 | 6.4 |
| p99.9 in switches, or in snapshots and drains, and otherwise, ms | 17.3; 17.5 | 19.3; 15.7 |
| Primary's peak memory in each third, MiB | 323; 333; 349 | 329; 337; 336 |
| A standby's, at most | 243; 175; 179 | 251; 171; 178 |
| Most descriptors on the primary and on a standby | 880; 78 | 881; 76 |
| Largest WAL and standby lag, MiB | 271; 0.05 | 1,614; 0.15 |
| Primary's checkpoints and compactions | 22; 198 | 33; 202 |
| Longest snapshot and drain, s | | 22; 45 |

Both runs passed the checker, with 36 million commits each, and held the rate and the maximum of 200 ms.
The p99.9 of `rich` is 2.6 times the ceiling's. That of `switches` is 7 times, which **misses** the limit of 3.
Descriptors and memory grow with the data up to fixed limits.
