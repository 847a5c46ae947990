# Runs of 0.1.0 on separate machines

These are the individual runs of release 0.1.0. [Performance](../docs/performance.md) has the current
figures and the method, and defines T1 to T9.

The targets, with each of the four nodes on its own VM. A cell lists every run in
order. Walshift and PostgreSQL 18.6 alternated on the same VMs, and every run passed the
checker.

| Part | Setup |
|---|---|
| VMs | AMD EPYC with 4 GiB per core, on shared hosts. Their speeds can differ by a factor of two; CPU steal was 0-17%. |
| Network | Tunnels in user space, which use the VMs' cores. The idle round trip was 2.7-5.3 ms; a faster network was not measured. |
| Fast disks | fdatasync takes 0.11-0.17 ms. |
| Slow disks | The same, limited to 600 operations per second. A sync takes two, and stalls for up to 100 ms once they are spent. |
| Settings | Those of `cluster init`, with TLS for clients and members. PostgreSQL used TLS too, and as much memory: a quarter of each VM's. |

## T1 to T3: clients on the primary's VM

Measured at bda46e3 with the sync pacing of e32706c. The primary's VM had 8 cores, and each standby's 3.

```sh
./run bench --walshift-dsn PRIMARY STANDBY... --postgres-dsn PRIMARY STANDBY... --ceiling-dsn CEILING \
  --targets T1 T2 T3 --warmup 7 --repeats 3 --client-directory /dev/shm
```

| Fast disks | Walshift | PostgreSQL | Target |
|---|---|---|---|
| T1 commits/s | 19,989; 20,068; 19,953 | 6,955; 6,372; 5,830 | Met |
| T1 maximum, ms | 73; 86; 110 | rate not held | Met |
| T1 p99.9, ms | 56; 67; 79 | | **Missed**: the ceiling's is 2.0; 4.9; 3.3 |
| T1 p99.9 in switches over that between | 0.59; 1.03; 1.01 | | Met |
| T2 commits/s | 22,374; 20,462; 23,369 | 6,825; 6,186; 7,173 | **Missed**: 3.3x |
| T3 commits/s | 45,504; 44,357; 46,032 | 11,673; 12,650; 14,792 | **Missed**: 3.1-3.9x |

| Slow disks | Walshift | PostgreSQL | Target |
|---|---|---|---|
| T1 commits/s | 20,012; 20,037; 20,042 | 1,697; 1,682; 1,807 | Met |
| T1 maximum, ms | 92; 59; 76 | rate not held | Met |
| T1 p99.9, ms | 72; 47; 50 | | **Missed**, against the ceiling above |
| T1 p99.9 in switches over that between | 1.50; 0.91; 0.97 | | **Missed** in one run |
| T2 commits/s | 22,224; 26,035; 23,268 | 1,984; 2,077; 2,007 | Met: 11-13x |
| T3 commits/s | 37,097; 34,474; 39,382 | 9,877; 11,529; 9,626 | **Missed** in two runs: 3.0-4.1x |

Standbys and consumers caught up within 0.3 s. At peak, pgbench, the primary and the tunnel keep the VM
67-89% busy. The ceiling reached 101,000-113,000 commits/s in T2 and 252,000-258,000 in T3. On slow disks
Walshift spaces its syncs, without which it sustains about 15,000 commits/s of T1.
A node still stalls once every 30 s, which these runs are too short to show. Three earlier runs of T1 without a
pause between them held the rate too, with maximums of 97, 186 and 473 ms.

T4, T5 and T7 were measured at 18b0c83, which did not space its syncs, with 4 cores per standby and 2 GB per
node. A cell gives Walshift's median and range of three runs, then PostgreSQL's median.

| Measure | Fast disks | Slow disks |
|---|---|---|
| T4 median under the mix, ms | 20 (20-35); 10,544 | 31 (25-33); 11,259 |
| T4 median under scans, ms | 22 (22-29); 411 | 26 (24-29); 317 |
| T5 transactions/s | 155,436 (119,745-157,277); 31,444 | 162,312 (160,083-182,687); 28,963 |
| T7 rich bytes | 235; 521 | 235; 530 |

## T6, T8 and T9: clients on a fifth VM

All five VMs had 8 cores. The build was that of T1, except a4cb5e4 for T6 and T9's rates on fast disks. With
connection strings, `./run bench` skips these targets, so a script outside the repository ran its load and checker:

- **T6** takes CPU time from `/metrics`, and for PostgreSQL from `/proc`. It excludes the tunnels. Delivery
  times are corrected for the clocks' offset. Of 14 s, the first 6 are excluded.
- **T8** has a probing session on each node, which inserts a row every 10 ms beside the unthrottled mix. The gap
  lasts from the old primary's last acknowledgment to the new one's first, on the client's clock.
- **T9** takes the growth of the primary's resident memory on a new cluster. Of 18 s, the first 8 are excluded.

An order holds its inventory row from its `UPDATE` until its `COMMIT` arrives, and 2.4% of the mix needs the same
row. A round trip of 3 ms therefore limits any server to about 14,000 commits/s, which excludes T1's rate.

| Measure | Fast disks | Slow disks | Target |
|---|---|---|---|
| T6 commits/s, of 2,000 | 1,239; 1,891; 1,999; 1,479 | 1,889; 1,484; 2,181 | **Rate not held** |
| PostgreSQL's | 567; 519; 488 | 377; 372 | |
| T6 CPU/row, us | 15.8; 15.0; 13.4; 16.8 | 10.7; 14.0; 10.1 | **Missed** on fast disks: 0.19-0.23x; met on slow ones: 0.13-0.18x |
| PostgreSQL's | 69.7; 71.0; 78.8 | 72.7; 76.2 | |
| T6 delivery p99, ms | 249; 1,187; 124; 2,064 | 134; 352; 97 | Not judged, because commits queued |
| PostgreSQL's | 610; 507; 307 | 1,194; 346 | |
| T6 commit p99, s | 8.0; 7.6; 2.3; 8.6 | 7.5; 7.4; 4.1 | |
| PostgreSQL's | 9.3; 9.5; 10.1 | 11.5; 11.5 | |
| T8 switchover, ms | 47; 50; 30 | 64; 90; 59 | Met |
| T8 SIGKILL, ms | 262; 349; 283 | 357; 279; 293 | Met |
| T8 SIGSTOP, ms | 1,208; 1,258; 1,210 | 1,253; 1,165; 1,187 | Met |
| T8 commits/s before the faults | 8,400-14,100 | 4,000-14,000 | |
| T9 KiB/idle session | 56; 56 | 57 | Met |
| T9 commits/s at 800 sessions | 10,964; 10,894; 10,723 | 7,459; 8,505; 10,439 | |
| T9 commits/s at 5,000 sessions | 13,369; 15,478; 12,105 | 13,093; 13,287; 10,543 | Met: 101-176% |

No run had an election that was not requested.

- **T6** has 80 pg_recvlogical. Neither server holds the rate, although Walshift's VM and the clients' are half idle.
  The probable cause is that the streams share the tunnel with the sessions, and lengthen the round trip for which
  the busiest row is held. The variant at 20,000 commits/s was not run.
- **T9** is limited by that row at both session counts, so it does not show the server's cost of 5,000 sessions.
  The rate at 5,000 starts above 20,000 and falls as sessions join the row's queue; a longer run would give less.

With its clients on the primary's VM, on the VMs of T1 with fast disks, Walshift holds T6's rate. PostgreSQL
saturates the 8 cores.

| T6 | Walshift | PostgreSQL | Target |
|---|---|---|---|
| Commits/s | 2,022; 1,993; 1,998 | 1,049; 765; 797 | |
| CPU/row, us | 11.3; 11.3; 11.3 | 43.3; 57.5; 57.9 | **Missed** in one run: 0.26x, then 0.197x and 0.195x |
| Delivery p99, ms | 14; 20; 22 | 939; 1,335; 1,652 | Met: 0.6-0.9x commit p99 |
