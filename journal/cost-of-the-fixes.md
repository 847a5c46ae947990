# What the bug fixes cost

Release 0.2.0 (7fb19a9) and de7a706 ran alternately, three times each, on one VM with 32 AMD EPYC cores.

```sh
python3 -m bench --no-postgres --targets T1 T2 --seconds 12 --client-directory /dev/shm
python3 -m bench.drill run --uniform-skus --faults control switchover kill pause --interval 5
python3 -m bench.drill run --uniform-skus --direct --faults control switchover switchover --interval 5
```

| Measurement | 0.2.0 | de7a706 |
|---|---|---|
| Peak mix, commits/s | 97,700; 71,547; 94,776 | 94,490; 98,161; 99,538 |
| Fixed rate with mode switches, p99.9, ms | 8.4; 5.6; 8.7 | 5.7; 6.0; 5.7 |
| Its maximum, ms | 15.8; 9.1; 13.5 | 9.0; 9.0; 8.6 |

The drills have 800 sessions at 20,000 transactions/s. Each figure is the slowest transaction, in ms.

| Drill | 0.2.0 | de7a706 | Bound |
|---|---|---|---|
| No fault, gateway | 16; 23; 28 | 42; 45; 33 | 200 |
| Switchover, gateway | 86; 89; 80 | 94; 105; 96 | 200 |
| SIGKILL, gateway | 315; 305; 347 | 326; 341; 328 | 500 |
| SIGSTOP, gateway | 1,460; 1,456; 1,440 | 1,466; 1,525; 1,462 | 2,000 |
| No fault, direct | 12; 35; 22 | 50; 48; 42 | 200 |
| Switchover, direct (the slower of two) | 62; 70; 82 | 76; 108; 79 | 200 |

Throughput shows no cost, and every bound holds. Switchovers take about 10 ms longer. In the drills without a
fault, the slowest transaction is about 20 ms slower; the cause was not examined. The second run of each commit
waited four to six times as long for the host's CPUs as the others. The p99.9 targets were missed in two runs of
0.2.0 and one of de7a706. No checker found a violation.
