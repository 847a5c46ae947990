# Pacing the WAL streams

## Problem

Each append woke every sender, and each commit sent another frame to each standby. A frame costs its receiver
a wakeup, a sync, an acknowledgment and a batch of replay, whatever its size. At 15,000 mix transactions/s,
syncs, replication and replay were 160 of 286 us over four nodes. A commit needs only one of three standbys.

## Design

Only senders decide, so WAL, acknowledgments and elections are unchanged (08b9b4f).

- The receivers that a quorum needs get records at once, in at most four frames per acknowledgment latency.
- All get the commit LSN, and the others their records, every 5 ms. So replay has large batches everywhere.
- A standby with consumers or slot requests asks for 1 ms, which passes up a cascade.
- Bursts of 8 updates are free, so occasional commits are not delayed. Neither is a backlog of 128 KiB, nor
  anything during a transfer or a change of membership, or while direct standbys cannot form a quorum.
- A paced standby is routinely behind the commit LSN of a heartbeat. That counted as a backlog, which on a full
  disk permits pausing a needed stream and discarding slots' WAL. A backlog now begins at 256 KiB.

Choosing the quorum by whose acknowledgment advances the commit LSN was rejected on paper: a delayed standby
rarely wins, however fast it is. Each stream measures the time from send to acknowledgment instead. When a
member is late by twice another receiver's latency, that one gets the records too, and then replaces it.

One interval of 2 ms for all would need no request, but doubles the lag of consumers and, by estimate, the
remaining cost. Batching only replay had gained nothing ([store-write-path.md](store-write-path.md)).

## Result

One cluster at a time on a 32-core VM, the mix on 100,000 parcels, three alternating runs of 4 s, unchecked.

| | No pacing | Without the limit on the quorum's frames | Chosen |
|---|---|---|---|
| 20,000/s: CPU of all nodes, us per transaction | 295, 293, 302 | 229, 217, 217 | 206, 206, 204 |
| Of that, the primary's replication thread | 32, 31, 31 | 24, 24, 24 | 18, 19, 19 |
| Median latency, ms | 1.36, 1.25, 1.57 | 1.56, 1.35, 1.41 | 1.52, 1.46, 1.57 |
| p99.9, ms | 3.6, 3.8, 9.1 | 4.5, 6.0, 5.7 | 4.1, 4.1, 24.9 |
| 64 sessions: thousands of commits/s | 38.9, 40.8, 37.8 | 39.0, 40.0, 38.2 | 37.8, 43.8, 40.4 |
| Their CPU, us | 199, 185, 194 | 150, 145, 146 | 146, 121, 129 |
| 8 sessions: thousands of commits/s | 6.6, 6.7, 6.0 | 6.2, 6.8, 6.6 | 6.4, 6.9, 6.6 |
| 20,000/s with a consumer on each node: CPU, us | 342, 342, 333 | 300, 280, 289 | 276, 269, 282 |
| Median delivery lag: direct; cascading standby, ms | 1.1; 1.2 | 1.8; 2.6 | 1.8; 2.6 |
| Its p99 (median of the runs) | 2.6; 2.5 | 3.4; 4.4 | 3.3; 4.2 |

So consumers on standbys pay 0.7 ms per hop, and commits about 0.15 ms.

In an earlier set, four clusters shared one disk. There, 8 sessions lost 22% to 33% of their rate, and the chosen
variant had a p99.9 of 155-211 ms at 15,000/s in all three runs, against 8-20 ms for the others, including one
with half as many frames. The cause of that tail was not found, and it did not recur. That set also tried
400 us between syncs, which did not lower their CPU time, because that disk's syncs took longer anyway.

## The benchmark's targets

Three runs at 60f3760 on 32 cores (`--seconds 8 --parcels 200000`), which has other changes too. Fan-out to
pg_recvlogical took 11.0, 9.4 and 9.0 us per row, or 0.19, 0.16 and 0.16 of PostgreSQL's, and its delivery p99
was 1.7 to 1.9 times the commits'. Writes resumed 283-359 ms after SIGKILL and 1,134-1,178 ms after SIGSTOP.

T8's switchover figure was 2.5-2.8 s, which misses its target. It times the whole command, including the wait
of up to 3 s for [warming](warm-standbys.md), during which writes continue. On a busy 8-core VM, right after
reads of 100,000 new rows, the command took 1.69 s before pacing and 1.61 s with it, and the slowest of the
concurrent transactions 159 and 219 ms (one run each). The gap itself was not measured on 32 cores.
