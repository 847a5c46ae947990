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
