# Measuring on separate machines

**Problem.** A gain on one machine may depend on free round trips and flushes. The figures are in
`runs-0.1.0-separate-machines.md`; this is how the setup was chosen.

**The plan was wrong about the network.** It was to measure a fast network and then add 2 ms. The first T1
run, with the clients on their own VM, reached 11,800/s on a primary that was half idle. `pgbench -r` showed
231 ms in the inventory `UPDATE`, and one session took 3.0 ms per statement on the ceiling server: the
tunnels between the VMs already had that round trip. No delay was added.

| Clients | Mix, commits/s, one run each |
|---|---|
| One VM, ceiling server | 38,500, with the tunnel's thread at 94% of a core |
| Two VMs, ceiling server | 42,000 |
| One VM, Walshift | 7,700-11,700 in intervals of 3 s |
| Two VMs, Walshift | 10,100-13,100 |
| The primary's VM, Walshift | 24,400-25,600 |

**Early lock release.** T2 with slow disks and the clients on the primary's VM, alternately:

| Build | Commits/s | Commits in the whole run |
|---|---|---|
| Locks released at the WAL append (2ab5fc8) | 14,350; 13,965; 13,737 | 219,773; 212,945; 191,328 |
| Locks held until the commit is visible (551d1cb) | 1,777; 1,774; 1,761 | 55,335; 55,988; 52,488 |

The second row's rates are too low, because of the following mistake.

**A mistake in the rate.** It was the commits after the warm-up, over the time until the last one ended.
When 800 sessions queue for one row, the queue needs seconds to empty after pgbench stops starting
transactions. PostgreSQL's 1,218/s at 800 sessions with slow disks became 2,115/s once only the time
between starts counted. That is better than its 1,692/s at 64 sessions, so the ratio fell from 8.6 to 6.6. T1 to
T3 have since been repeated with the clients on the primary's VM. With the clients on their own VM they have only
the earlier formula's medians, Walshift's and PostgreSQL's: 11,571 and 4,185; 9,272 and 3,655; 40,316 and 11,337.

**An IOPS limit is not a slow flush.** It averages 3.3 ms per fdatasync, but the median is 0.2 ms. The
primary made 267 flushes per second, and `COMMIT` took 70 ms with 800 sessions, 29 ms with 64 and 4.5 ms with
one. That fits a token bucket that small groups empty early in each period. `sync-pacing.md` has the remedy.

**T6, T8 and T9 with distant clients** measure the busiest row more than the server. The guess that 2,000
commits/s is a rate that both servers sustain was wrong once 80 streams shared the tunnel: Walshift reached
1,200-2,000/s and PostgreSQL about 500/s, with the tunnel's process at 60-70% and 70-90% of a core. With 5,000
sessions, the row's queue needed about 10 s to empty after the run, at about 380 commits/s, one per round trip.

**Thirty minutes on 8 cores.** With four nodes and pgbench on one such VM, 20,000/s was held in rich mode, but
the VM was saturated and p99.9 was 7 s. At 12,000/s with switches, p99.9 was 35 ms and the maximum 140 ms.
Memory was flat in both. The documented runs therefore use a larger machine.
