# The baseline

Later versions are timed against the tag `baseline`, commit
95e2bc92a4c297ff15e978c890b92fb161174637.

**Method.** `./run bench --seconds 10` with PostgreSQL 18.6 from conda-forge and 1,000,000 parcels.
One VM (32 AMD EPYC cores, 128 GiB, fdatasync 0.14 ms, loopback) ran all nodes and clients. The
servers alternated, and every run passed the checker. Runs are listed in order.

| Measure | Walshift, 800 sessions | PostgreSQL, 64 | PostgreSQL, 800 |
|---|---|---|---|
| T1 commits/s | 19,812; 19,951; 19,858 | 16,266; 16,517; 16,859 | 10,831; 11,243; 12,161 |
| T1 p99.9, ms | 29.2; 48.9; 34.3 | 1,798; 1,837; 1,414 | 6,920; 6,575; 6,112 |
| T1 maximum, ms | 79.6; 97.3; 77.6 | 2,019; 2,108; 1,643 | 8,992; 9,486; 9,543 |
| T1 p99.9 in switches, ms | 5.0; 23.0; 12.9 | | |
| T1 p99.9 between switches, ms | 32.7; 50.5; 38.5 | | |
| T2 commits/s | 42,288; 49,873; 56,265 | 15,497; 14,680; 15,794 | 9,600; 11,186; 11,247 |
| T3 commits/s | 89,099; 91,719; 98,615 | 20,101; 21,418; 21,798 | 22,958; 22,144; 21,732 |
| T7 lean, bytes (64 sessions) | 66.7 | 481 | |
| T7 rich, bytes (64 sessions) | 235 | 514 | |

T2 is 3.2x PostgreSQL against a goal of 4x. T3 is 4.1x, but below the goal of 100,000/s on 32 cores.
T1's tail lies between the switches, not in them; its cause has not been profiled.

**Noise.** The host has other tenants, and the VM waited 13-47 CPU seconds for it per 140-250 s of
runs. One earlier T1 run (9f33c10), with 86 s of such waiting in 120 s, had a p99.9 of 122 ms and a
maximum of 242 ms, above the 200 ms limit.

**Other targets**, on the same kind of VM at earlier commits:

| Measure | Commit and runs | Walshift | PostgreSQL |
|---|---|---|---|
| T4 creation p99, ms | 9f33c10, one of 10 s, 64 sessions | 5.7 | 16.9 |
| T5 transactions/s | the same | 127,000 | 32,000 |
| T6 server CPU per row, us | 9f33c10, one of 5 s, 64 sessions | 32 | 54 |
| T8 switchover, ms | f242f74, three, 800 sessions | 50; 52; 51 | |
| T8 SIGKILL, ms | the same | 288; 273; 222 | |
| T8 SIGSTOP, ms | the same | 1,301; 1,172; 1,230 | |
| T9 commits/s at 800 sessions | f242f74, three of 5 s | 58,821; 49,742; 50,348 | |
| T9 commits/s at 5,000 sessions | the same | 24,826; 22,558; 14,536 | |

T9's memory per idle session came out negative in those runs, presumably because the nodes were still
releasing the schema load's memory. The benchmark now restarts them first.

## c42a233 against the baseline

**Method.** The same kind of VM, with fdatasync at 0.11-0.18 ms. The benchmark of c42a233 measured both
binaries (`--binary`, `--seconds 10 --client-directory /dev/shm`), alternately and the baseline first.
Every run passed the checker. Runs are listed in order.

| Measure | Baseline | c42a233 | PostgreSQL, 64 | PostgreSQL, 800 |
|---|---|---|---|---|
| T1 commits/s | 20,022; 19,942; 20,035 | 20,061; 20,044 | 17,131; 15,304 | |
| T1 p50, ms | 1.59; 1.59; 1.57 | 1.63; 1.64 | 984; 1,278 | |
| T1 p99.9, ms | 38.1; 39.9; 37.2 | 48.8; 48.9 | 1,601; 2,369 | |
| T1 maximum, ms | 71.8; 79.2; 73.1 | 58.4; 58.1 | 1,857; 2,552 | |
| T1 p99.9 in switches, ms | 58.4; 65.1; 3.79 | 6.08; 6.88 | | |
| T1 p99.9 between switches, ms | 4.38; 6.97; 39.5 | 49.7; 49.9 | | |
| T1 CPU steal, % | 0.10; 0.06; 0.05 | 0.10; 0.11 | 0.39; 1.1 | |
| T2 commits/s | 64,921; 82,985; 65,010 | 100,363; 95,007 | 16,748; 16,554 | 11,296; 13,441 |
| T2 CPU steal, % | 3.6; 0.19; 4.3 | 1.4; 2.4 | 1.1; 0.99 | 7.3; 0.38 |
| T3 commits/s | 105,939; 115,914; 113,691 | 128,682; 149,615 | 25,530; 27,676 | 23,359; 23,719 |
| T3 CPU steal, % | 3.2; 0.71; 0.27 | 6.3; 0.10 | 0.54; 0.31 | 1.2; 0.64 |

By the medians, T2 is 1.5x the baseline and T3 1.2x. The baseline's two slow T2 runs had the most steal, so
1.5x may overstate the gain: the worst run of c42a233 over the baseline's best is 1.14x in T2 and 1.11x in T3.
T1's maximum fell, but its p99.9 rose from 38 to 49 ms. The tail lies between the switches and was nearly
equal in both runs, with almost no steal, which suggests a cause other than the host. It has not been profiled.

**What failed.** Three runs of c42a233 were planned. The benchmark looks for `ceiling_server` beside
`--binary`, and the baseline has none, so each baseline invocation exited with status 1 after it had measured
and checked Walshift. The driver script then also ran the baseline's own benchmark, and reached its time limit
before the third run of T1-T3, T7-T9 and COST. For lack of time PostgreSQL ran T4, T6 and T7 once. To avoid
this, copy `ceiling_server` beside the baseline's binary.

Those additional runs show that the two benchmark versions are not comparable. The baseline's own excludes 2 s of
warmup instead of 4 s, keeps the clients' files on the servers' disk, and rates the same binary lower:

| Baseline under its own benchmark | Runs |
|---|---|
| T1 commits/s | 19,882; 19,846; 19,808 |
| T1 p99.9, ms | 58.0; 45.3; 62.0 |
| T1 maximum, ms | 106; 124; 143 |
| T2 commits/s | 56,276; 57,367; 51,456 |
| T3 commits/s | 93,354; 97,515; 100,465 |

**CPU steal in the other runs** of `runs-0.1.0-loopback.md`, in percent:

| Measure | c42a233 | PostgreSQL |
|---|---|---|
| T4 mix | 0.16; 0.16; 3.0 | 0.38 |
| T4 scan | 0.25; 0.50; 0.83 | 0.05 |
| T5 | 0.54; 0.11; 1.3 | 0.14; 2.3; 0.35 |
| T6 pg_recvlogical | 0.04; 0.07; 0.08 | 4.3 |
| T6 counting clients | 0.18; 0.15; 1.4 | 0.11 |
| T7 | at most 0.01 | at most 0.02 |
| T8, SIGSTOP | 0.58; 2.9 | |
| T9, 5,000 sessions | 1.8; 0.32 | |
| COST lean | 3.5; 0.30 | |
| COST rich | 1.5; 0.55 | |
