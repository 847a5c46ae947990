# Cost of the safety fixes

## Problem

Since 0.1.0 (ea2ed8c), a transaction also passes memory accounting, session admission and
publication tracking, and standbys warm their caches. The order workload must not be slower, and no
measurement covered these changes together.

## Method

Release builds alternated on a VM with 32 AMD EPYC cores that all nodes and clients shared. Each section
below used another VM. A script outside the repository called the functions of the newer commit's `bench/`
for both programs, like `./run bench --targets T1 T2 T3 --seconds 12 --no-postgres --client-directory /dev/shm`
without the ceiling. It also read each node's CPU time over 6 s of each peak. Every run passed the
checker. A cell lists all runs in order, and CPU times are per transaction.

## First comparison

CPU steal was at most 0.8%.

| Measurement | ea2ed8c | 4893a04 |
|---|---|---|
| Fixed rate, p99.9, ms | 6.01; 8.08; 6.70 | 5.52; 5.81; 4.85 |
| Its p99.9 in switches, ms | 6.35; 5.65; 6.12 | 6.51; 6.15; 4.95 |
| Its p99.9 between switches, ms | 5.99; 8.25; 6.96 | 5.31; 5.72; 4.80 |
| Its maximum, ms | 10.3; 15.6; 13.6 | 9.32; 9.53; 8.96 |
| Peak mix, commits/s | 98,883; 95,071; 101,674 | 98,750; 96,699; 96,110 |
| Its CPU time on the primary, µs | 128; 132; 123 | 130; 130; 133 |
| Its CPU time on all nodes, µs | 164; 168; 159 | 170; 170; 172 |
| Peak scans, commits/s | 149,653; 145,626; 144,703 | 137,562; 147,645; 145,716 |
| Their CPU time on the primary, µs | 79.5; 81.7; 80.2 | 81.8; 79.7; 82.1 |
| Their CPU time on all nodes, µs | 103; 104; 102 | 111; 107; 109 |

In `perf` profiles of the primary under the mix, `Session::can_move`, `Session::send_ready_for_query` and
`Transaction::track_publications` each gained at most 0.2% of the samples, and the lookup of a prepared
statement grew from 1.3% to 1.6%. No single function stood out.

## Warming by itself

Most of the added CPU time was on the standbys. Peak scans therefore also ran on a build in which
`CacheWarmer::find_source` returns no node. Steal was at most 2.1%. Standby times are sums over three nodes.

| Measurement | ea2ed8c | 2291a12 | 2291a12 without warming |
|---|---|---|---|
| Commits/s | 157,396; 166,599; 142,282 | 151,381; 150,012; 151,568 | 155,085; 145,278; 153,610 |
| Catch-up, s | 2.32; 3.43; 0.96 | 1.21; 0.90; 0.16 | 0.64; 0.48; 1.08 |
| Primary, µs | 76.7; 72.0; 76.8 | 78.6; 77.3; 77.3 | 78.4; 78.8; 77.6 |
| Its session threads, µs | 66.5; 61.7; 65.8 | 67.4; 66.4; 66.4 | 67.7; 67.9; 66.8 |
| Standbys, µs | 21.8; 21.2; 22.7 | 25.1; 23.6; 25.4 | 23.3; 23.1; 23.2 |
| Their warming threads, µs | | 1.87; 1.91; 1.87 | 0; 0; 0 |
| Their replay threads, µs | 5.56; 4.98; 5.27 | 5.82; 5.70; 5.71 | 5.60; 5.34; 5.36 |
| Their WAL flush threads, µs | 3.88; 3.42; 3.51 | 3.94; 3.71; 3.72 | 4.04; 3.76; 3.78 |
| Their replication threads, µs | 6.01; 5.66; 5.90 | 6.11; 6.00; 5.98 | 6.23; 6.13; 6.08 |

The largest cost is the warming thread, which uses its budget of a tenth of a core on each standby.
Three other guesses were small: replay's updates of cached rows cost 0.35 µs, and the threads that write
`wal/synced` and that encode acknowledgments gained 0.2 and 0.1 µs.

## Final comparison

fdatasync took 0.11-0.19 ms and a round trip 0.03-0.13 ms. Steal was 12-14% in the fifth peaks of both
programs, and otherwise at most 2.1%. Both held 19,923-20,093 commits/s at the fixed rate.

| Measurement | ea2ed8c | b1a7b80 | Ratio of medians |
|---|---|---|---|
| Fixed rate, p99.9, ms | 6.26; 6.10; 5.17; 5.18; 6.81 | 6.44; 5.47; 5.26; 5.23; 7.83 | 0.90 |
| Its p99.9 in switches, ms | 6.98; 6.18; 4.87; 5.34; 5.90 | 9.05; 5.21; 5.30; 6.42; 7.85 | 1.09 |
| Its p99.9 between switches, ms | 6.07; 6.10; 5.25; 5.15; 6.90 | 5.68; 5.50; 5.26; 4.91; 7.83 | 0.91 |
| Its maximum, ms | 8.53; 10.3; 7.34; 7.02; 10.1 | 11.1; 8.52; 8.21; 7.65; 10.3 | 1.00 |
| Peak mix, commits/s | 103,272; 98,348; 105,622; 105,219; 67,736 | 101,961; 103,428; 96,153; 104,750; 66,635 | 0.99 |
| Its CPU time on the primary, µs | 120; 127; 121; 121; 150 | 125; 123; 132; 120; 161 | 1.03 |
| Its CPU time on all nodes, µs | 156; 162; 156; 159; 188 | 164; 163; 173; 159; 203 | 1.03 |
| Peak scans, commits/s | 149,713; 145,515; 152,355; 157,565; 88,352 | 143,572; 149,863; 141,633; 149,903; 78,751 | 0.96 |
| Their CPU time on the primary, µs | 78.2; 79.6; 75.2; 73.7; 94.3 | 80.4; 77.2; 83.0; 77.3; 101 | 1.03 |
| Their CPU time on all nodes, µs | 102; 102; 96.8; 95.5; 120 | 106; 102; 109; 103; 131 | 1.04 |
| Their catch-up, s | 0.20; 0.70; 0.80; 0.20; 0.12 | 0.92; 1.66; 1.00; 0.48; 0.12 | 4.5 |

## Decision and limits

The ranges overlap, but a small cost is probably real: every comparison shows more CPU time, and the newer
program had the lower peak in 6 of 8 pairs of the mix and 7 of 11 pairs of scans. No code was changed.
Warming prevents a [slow start after a failover](warm-standbys.md), and disabling it did not measurably raise
the peak. The primary's cost is spread over checks that are each smaller than the variation between runs.

The p99.9 in switches exceeded 1.2 times that between them in 3 of 8 runs (1.23, 1.59 and 1.31), and in none
of 8 on ea2ed8c. The cause was not investigated. Catch-up after peak scans exceeded 1 s in 2 of 11 runs of
each program.
