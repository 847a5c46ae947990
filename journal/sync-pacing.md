# Pacing WAL syncs on a disk with an IOPS limit

**Problem.** On separate machines with disks limited to 600 operations per second, T1 reached 14,000 of
20,000 commits/s on a half-idle primary. Counting in the flusher showed 255 syncs per second, of which exactly
10 stalled: small groups emptied the token bucket early in each 100 ms, and then every session waited.

**What there is to gain.** T1 on one cluster, with the rule changed on all nodes between alternating runs of
15 s, of which the last 8 s count. The setup is that of `runs-0.1.0-separate-machines.md`.

| Minimum interval between syncs | Commits/s | p50, ms | p99.9, ms | Maximum, ms |
|---|---|---|---|---|
| None | 14,650; 15,533; 14,680 | 3,676; 3,189; 3,175 | 4,886; 4,278; 4,390 | 4,938; 4,313; 4,438 |
| 4 ms | 19,968; 20,047; 19,914 | 11; 10; 15 | 43; 47; 58 | 54; 58; 71 |
| 6 ms | 20,030; 20,091; 20,105 | 10; 9; 15 | 30; 28; 48 | 57; 41; 58 |
| 10 ms | 20,083; 20,019; 19,927 | 13; 12; 12 | 204; 29; 27 | 237; 43; 39 |
| 1.5x the measured mean, for 10 s | 19,978; 20,043; 19,978 | 9; 10; 8 | 170; 191; 192 | 193; 220; 221 |
| 2.5x the measured mean, for 10 s | 19,991; 19,951; 19,945 | 12; 14; 13 | 194; 168; 171 | 233; 193; 201 |

A fixed interval would multiply the commit latency on a fast disk. The two measuring rules needed four stalls
to start again after each 10 s, which is their tail, and one bad half second on a fast disk would have cost 10 s
of pacing. These variants were a few lines in the flusher and were not committed.

**Decision.** `SyncPacer` calls the syncs from one stall (30 ms or more) to the next a cycle. A cycle is throttled if:

| Condition | Excludes |
|---|---|
| It has at least 8 syncs | A uniformly slow disk, which forms large groups by itself |
| The stall is at least half of it | Isolated stalls, such as those of a compaction |
| The WAL that arrived in the stall is at least 8 mean groups | Few sessions, whose groups cannot grow |

After three consecutive throttled cycles, syncs are 1.5x the cycle's mean interval apart, at most 10 ms, for 0.2 s.
If the first cycle after that is throttled too, pacing lasts 1 s, and from then on 30 s. Any other cycle resets the
count. A disk that does not stall is never paced, and four stalls in a row cost at most 0.2 s of pacing.

**Checks** with a build that logged each stall. With fast disks, a load of 1,000,000 rows followed by the mix
with 1, 4, 16 and 800 sessions had no stall on any node, and so no delay. With limited disks, the load and 1, 4
and 16 sessions were never paced, 64 sessions twice for 0.2 s in 5 s, and 800 sessions throughout on the primary.
Three runs of T1 with that build held the rate, with a p99.9 of 77, 156 and 442 ms; the cause of the last is not
known. The benchmark's three runs gave 72, 47 and 50 ms.

**What remains.**
- Each 30 s, a node spends one stall of up to 100 ms to learn that the limit still applies.
- A standby syncs less often than the primary and stalls for about half of each cycle, so it enters and leaves
  pacing. A lower threshold would pace it steadily, but also more disks that have no limit.
- 16 and 64 sessions still see the stalls (p99 86 ms).
- After the load or the limit ends, pacing continues for up to 30 s.
- Only one kind of limiter was measured. One that delays every operation evenly causes no pacing.
