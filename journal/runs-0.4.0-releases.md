# 0.4.0 against earlier releases

The final server, 32f4a33a, was timed against release 0.3.0 (83c7b1d) and against the
[baseline](baseline.md) (95e2bc9).

## Method

Each comparison had its own VM with 32 AMD EPYC cores and an fdatasync of 0.11-0.21 ms, which ran all four
nodes and the clients. Each commit was built with its own `./run build`. The servers alternated three times,
the older one first, and the benchmark of 32f4a33a measured both:

```sh
python3 -m bench --binary BINARY --no-postgres --targets TARGET --seconds 8 --client-threads 8 \
  --client-directory /dev/shm
```

T1 is the mix at 20,000/s with a mode switch every second, T2 the peak mix and T3 the peak scans, each from
800 sessions. The runs are short: about 7 s of traffic, of which the first half is excluded from rates and
latencies. A wrapper skipped the ceiling's runs and the judging of targets, and read each node's CPU time at the
first commit and at the end of the traffic. CPU time per commit therefore includes the warmup.

All 36 runs passed the checker. They are listed in order.

## Release 0.3.0

| Measure | 0.3.0 | 0.4.0 |
|---|---|---|
| T1 commits/s | 20,040; 19,964; 19,959 | 19,953; 19,945; 19,980 |
| T1 p50, ms | 1.65; 1.65; 1.56 | 1.72; 1.64; 1.42 |
| T1 p99.9, ms | 5.32; 8.28; 5.26 | 5.32; 5.22; 4.54 |
| T1 p99.9 in switches, ms | 5.32; 5.81; 6.10 | 5.30; 5.19; 5.45 |
| T1 p99.9 between switches, ms | 5.32; 8.52; 4.86 | 5.32; 5.23; 4.20 |
| T1 maximum, ms | 7.50; 12.6; 7.75 | 8.89; 7.39; 6.79 |
| T1 primary's CPU time per commit, us | 210; 197; 193 | 167; 163; 149 |
| T1 the three standbys' together, us | 164; 153; 154 | 80; 79; 74 |
| T1 CPU steal, % | 0.08; 0.03; 0.02 | 0.02; 0.03; 0.01 |
| T2 commits/s | 81,079; 91,572; 94,274 | 114,089; 114,649; 110,106 |
| T2 catch-up, s | 0.11; 0.09; 0.09 | 0.12; 0.10; 0.09 |
| T2 primary's CPU time per commit, us | 157; 143; 138 | 108; 106; 106 |
| T2 the three standbys' together, us | 42; 40; 41 | 24; 23; 24 |
| T2 CPU steal, % | 4.5; 1.0; 0.33 | 0.10; 0.41; 0.85 |
| T3 commits/s | 127,102; 131,838; 158,214 | 181,784; 185,109; 167,349 |
| T3 catch-up, s | 0.37; 0.22; 0.09 | 0.55; 0.71; 0.40 |
| T3 primary's CPU time per commit, us | 95; 90; 81 | 59; 59; 62 |
| T3 the three standbys' together, us | 28; 27; 24 | 14; 14; 15 |
| T3 CPU steal, % | 2.5; 1.8; 0.10 | 0.07; 0.07; 0.38 |

By the medians, T2 is 1.25x 0.3.0 and T3 1.38x. The slower runs of 0.3.0 had more steal, so this overstates the
gain: the runs with the least steal give 1.21x and 1.15x, and the worst of 0.4.0 over the best of 0.3.0 is 1.17x
and 1.06x. T1's latency ranges overlap. The catch-up after T3 is longer than in 0.3.0.

## The baseline

| Measure | Baseline | 0.4.0 |
|---|---|---|
| T1 commits/s | 20,065; 19,957; 19,976 | 20,061; 20,024; 19,977 |
| T1 p50, ms | 1.89; 1.54; 3.80 | 1.49; 1.45; 1.86 |
| T1 p99.9, ms | 52.0; 47.7; 115 | 4.64; 4.67; 7.01 |
| T1 p99.9 in switches, ms | 69.9; 3.95; 139 | 5.27; 5.94; 7.61 |
| T1 p99.9 between switches, ms | 13.5; 48.8; 48.9 | 4.48; 4.41; 6.93 |
| T1 maximum, ms | 79.6; 74.1; 149 | 7.73; 7.69; 11.0 |
| T1 primary's CPU time per commit, us | 227; 220; 253 | 154; 152; 162 |
| T1 the three standbys' together, us | 120; 126; 94 | 75; 75; 74 |
| T1 CPU steal, % | 1.4; 0.02; 16 | 0.02; 0.01; 2.5 |
| T2 commits/s | 74,736; 68,647; 36,343 | 121,316; 118,463; 91,841 |
| T2 catch-up, s | 0.06; 0.05; 0.08 | 0.10; 0.10; 0.11 |
| T2 primary's CPU time per commit, us | 138; 140; 195 | 98; 100; 106 |
| T2 the three standbys' together, us | 48; 48; 55 | 22; 22; 21 |
| T2 CPU steal, % | 0.84; 1.1; 23 | 0.05; 0.04; 11 |
| T3 commits/s | 113,629; 110,743; 66,775 | 190,969; 78,627; 108,476 |
| T3 catch-up, s | 0.06; 0.06; 0.07 | 0.97; 0.11; 0.11 |
| T3 primary's CPU time per commit, us | 76; 75; 96 | 55; 82; 69 |
| T3 the three standbys' together, us | 29; 28; 30 | 14; 20; 17 |
| T3 CPU steal, % | 0.20; 0.15; 19 | 0.04; 21; 11 |

The host became busy during the second T3 run of 0.4.0, and stayed so. By the medians, T2 is 1.73x the baseline
and T3 0.98x, which compares a run with 11% steal to one with 0.15%. The first pair, the only one in which both T3
runs had little steal, gives 1.62x and 1.68x. The comparison was not repeated.

## Slot races at the peak day's rate

`python3 -m tests.peak_switch_races --rate 60000` ran once on 32f4a33a, after the last run above, on the busy
host. It found no violation in 4,737,334 acknowledged commits, 34 mode switches and 49,634 streamed transactions, and
the barrier caught 4 commits. An earlier attempt did not start: the program imports pytest, which `./run peak-day` does
not install.

| Race | Rounds | Attempts/s | p99, ms | Maximum, ms | Outcomes |
|---|---|---|---|---|---|
| Cancellations | 2 | 60,052 | 26 | 54 | 269 decoded, 74 backfilled, 57 with 57014 |
| Writers | 17 | 59,937 | 11 | 52 | 17 backfilled, 17 streamed |
| Standby creations | 8 | 60,007 | 362 | 418 | Cluster scope: 100 decoded, 100 backfilled. Local scope: 50 decoded, 24 with 55000, 126 invalidated (`wal_level_insufficient`) |

The standby creations include promotions, so the program does not hold them to the bound of 200 ms.
