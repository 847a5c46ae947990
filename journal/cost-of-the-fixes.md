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

## Later fixes

0d0fc69 ran against 0.2.0 in the same way, but with `--targets T1 --seconds 10`, and with two controls and two
switchovers in the drill through a gateway. All figures are in ms.

| Measurement | 0.2.0 | 0d0fc69 | Bound |
|---|---|---|---|
| Fixed rate with mode switches, p99.9 | 5.0; 5.6; 6.5 | 7.0; 5.5; 6.9 | |
| Its maximum | 9.1; 9.0; 9.9 | 10.3; 7.3; 9.8 | 200 |
| No fault, the first 5 s | 24; 43; 28 | 32; 20; 48 | 200 |
| No fault, the next 5 s | 14; 11; 11 | 10; 10; 18 | 200 |
| Switchover (the slower of two) | 102; 89; 103 | 93; 95; 139 | 200 |
| SIGKILL | 331; 342; 330 | 363; 385; 372 | 500 |
| SIGSTOP | 1,469; 1,481; 1,443 | 1,473; 1,488; 1,487 | 2,000 |

Every bound holds, and no checker found a violation. A kill costs about 40 ms more than in 0.2.0. Its cause was
not examined. The difference without a
fault did not recur. The third run of 0d0fc69 waited over ten times as long for the host's CPUs as its others. The
p99.9 targets were missed in one run of 0.2.0 and two of 0d0fc69. Peak throughput was not measured again.

## The final code

22db52d ran against 0.2.0 like 0d0fc69, with each fault once in a drill. All figures are in ms.

| Measurement | 0.2.0 | 22db52d | Bound |
|---|---|---|---|
| Fixed rate with mode switches, p99.9 | 5.3; 6.4; 5.7 | 7.2; 5.6; 7.0 | |
| Its maximum | 7.7; 10.8; 7.5 | 14.6; 9.3; 11.7 | 200 |
| No fault | 38; 21; 26 | 45; 43; 31 | 200 |
| Switchover | 115; 85; 88 | 103; 91; 89 | 200 |
| SIGKILL | 331; 321; 317 | 424; 329; 354 | 500 |
| SIGSTOP | 1,473; 1,450; 1,464 | 1,513; 1,481; 1,501 | 2,000 |

Every bound holds, and no checker found a violation. A p99.9 target was missed in one run of 0.2.0 and two of 22db52d.
