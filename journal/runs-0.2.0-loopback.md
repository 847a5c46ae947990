# Runs of 0.2.0 over loopback

[Performance](../docs/performance.md) has the method, and defines T1 to T9. 0.1.0 (ea2ed8c) and 0.2.0 (af2cda8)
alternated on one VM with 32 AMD EPYC cores, where fdatasync took 0.13-0.19 ms. Each used its own benchmark program.
Every completed run passed its check. A cell lists every run in order.

## Fixed rate and peaks

```sh
python3 -m bench --no-postgres --targets T1 T2 T3 --seconds 12 --client-threads 8 --client-directory /dev/shm
```

| Measure | 0.2.0 | 0.1.0 |
|---|---|---|
| T1 commits/s | 19,949; 20,037; 19,961 | 20,004; 19,988; 20,061 |
| T1 median, ms | 1.60; 1.52; 1.48 | 1.39; 1.74; 1.52 |
| T1 p99.9, ms | 5.97; 5.66; 4.81 | 4.37; 6.90; 7.61 |
| T1 ceiling's p99.9, ms | 2.18; 2.13; 2.24 | 1.96; 2.30; 1.87 |
| T1 p99.9 in switches, ms | 5.15; 8.27; 4.91 | 3.72; 7.05; 7.67 |
| T1 p99.9 between switches, ms | 6.14; 5.05; 4.78 | 4.43; 6.86; 7.57 |
| T1 maximum, ms | 12.3; 9.50; 8.04 | 7.56; 9.47; 11.4 |
| T1 idle CPU, % | 79; 80; 80 | 72; 71; 74 |
| T2 commits/s | 111,456; 125,847; 125,048 | 106,207; 92,105; 111,634 |
| T2 ceiling's | 264,286; 262,915; 280,973 | 261,308; 259,049; 288,133 |
| T2 catch-up, s | 0.21; 0.10; 0.78 | 0.59; 0.08; 1.07 |
| T2 idle CPU, % | 31; 28; 32 | 19; 24; 20 |
| T2 CPU steal, % | 2.7; 0.4; 0.1 | 0.6; 4.2; 0.1 |
| T3 commits/s | 134,925; 136,492; 146,065 | 152,470; 135,276; 169,718 |
| T3 ceiling's | 612,283; 628,450; 656,283 | 565,705; 589,877; 660,719 |
| T3 catch-up, s | 0.10; 0.11; 0.09 | 3.62; 0.11; 3.81 |
| T3 idle CPU, % | 53; 53; 53 | 28; 33; 27 |
| T3 CPU steal, % | 0.1; 0.0; 0.0 | 0.5; 3.5; 0.1 |

The mix's median is 18% higher, although the ranges touch. **The scans' median is 10% lower**, and they are 12% and
14% slower in the two pairs without CPU steal. In those pairs 0.1.0 missed the target for catch-up. 0.2.0 leaves half
of the machine idle, so total CPU time is not its limit. The cause was not examined.

## Other schemas

One run of `bench.schemas --seconds 5 --client-threads 16 --repeats 1 --client-directory /dev/shm`, with 0.1% CPU
steal:

| Workload | Server | Sessions | Transactions/s | Primary's CPU, µs | All nodes', µs | p99, ms |
|---|---|---|---|---|---|---|
| `ledger-pipelined` | Walshift | 800 | 57,804 | 79 | 106 | 14.5 |
| | PostgreSQL 18 | 64 | 24,371 | 367 | 446 | 5.13 |
| | PostgreSQL 18 | 800 | 15,724 | 499 | 546 | 157 |
| `ledger` | Walshift | 800 | 44,728 | 165 | 198 | 30.8 |
| | PostgreSQL 18 | 64 | 20,903 | 535 | 620 | 5.37 |
| | PostgreSQL 18 | 800 | 12,354 | 722 | 782 | 268 |
| `warehouse` | Walshift | 64 | 4,452 | 1,503 | 1,779 | 34.7 |
| | PostgreSQL 18 | 64 | 3,982 | 4,008 | 4,489 | 58.1 |
| `forum` | Walshift | 256 | 54,434 | 216 | 250 | 9.53 |
| | PostgreSQL 18 | 64 | 26,193 | 622 | 687 | 6.18 |
| | PostgreSQL 18 | 256 | 31,051 | 634 | 670 | 27.8 |

An earlier run on another VM, with the logs on the servers' disk, gave 60,384 for the pipelined ledger, 4,582 for
the warehouse and 64,900 for the forum, against PostgreSQL's 26,362, 3,606 and 29,906. The
[guess](session-cpu.md#what-remains) that those logs limited the pipelined ledger was therefore wrong.

## Subscription

`bench.subscription --seconds 6 --memory-mb 4096`, with the [pause of 10 ms](subscriptions.md#speed):

| Consumer | Transactions/s |
|---|---|
| Walshift | 86,253; 55,886; 88,015 |
| PostgreSQL 18, `synchronous_commit = on` | 1,209; 1,151; 1,233 |
| PostgreSQL 18, `synchronous_commit = off` | 44,510; 45,074; 48,504 |
| `pg_recvlogical` to `/dev/null` | 31,456; 27,559; 29,706 |

The copy took 4.0 s, and the cutover 0.24 s to Walshift and 0.16 s back.

## Not measured

The VM's time ran out before PostgreSQL's T2. The only run of T9 was stopped by a timeout of 84 s before its first
result. Its traffic alone takes 47 s, after a load, a restart and 5,000 sequential logins, so that timeout may simply
have been too short.
