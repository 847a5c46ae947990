# The speed targets of 0.4.0: figures, limits and obstacles

[The final figures](runs-0.4.0-final.md) have the release's own runs on the reference setup, and replace any older ones here.

| Target | Goal | Latest | Met |
|---|---|---|---|
| [Peak day](#peak-day) | 60,000/s for 30 minutes on data ten times the memory, within 200 ms | Cached, for four minutes: 60,000/s within 654 ms, and 2.9 s after a switchover. Uncached: 20,000/s within 348 ms. | No |
| [Peak](#peak) | 150,000/s at 30 µs; 80,000/s uncached | 76,300-120,600/s at 70-42 µs; 30,000-37,000/s at 169-199 µs | No |
| [Isolation](#isolation) | At half of the peak, 200 ms and twice the control's p99 | 11-56 ms, but 394-1,349 ms beside 50-200 consumers on the primary | No |
| [Overload](#overload) | 90% of the peak's goodput at three times the peak | 92%, without an election | In one run |
| [Locked rows](#locked-rows) | 80% of what the round trips allow | 80-83% at 2 ms, and 54-65% at 0.5 ms | Only at 2 ms |
| [Apply](#apply) | 500,000 rows/s on 16 cores | 261,000-288,000 replayed, and 97,000-117,000 inserted | No |
| [Scaling](#scaling) | The peak from 4 to 24 cores | 63,500/s on 4 cores, and 82,000-92,000 on 6 | Not shown |

## Peak day

**Limit.** The ceiling's p99.9 by the same path is 39-41 ms, so the goal is about 80 ms. Two runs had 68-106 ms outside the switchover, and
166-185 ms in it. The consumers' p99 lag was 153-160 ms in the import, against 100. Eight cores at 60,000/s allow 133 µs per commit, of which
the VM's network takes about 25.

**What stands in the way.** On cached data the primary needs 74-86 µs, and is within a fifth of its peak. A commit's statements wait 2-7 ms for a thread, and
session threads wait for a core while 1.2-1.8 cores idle. On uncached data it needs [198-285 µs](runs-0.4.0-uncached.md#thirty-minutes),
which is up to twice the whole budget.

| Design | Result |
|---|---|
| [Workload classes](workload-classes.md) | 4,000 logins: 73 ms instead of 796 |
| [Admission by replay cost](replay-admission.md) | The slowest 1% wait 46 ms for an import's replay, instead of 98 |
| [Thread placement](thread-placement.md); pinning | 9% more commits; 8%, and rejected |
| [Larger commit groups](group-interval.md) | 24% on a primary with two cores |
| [The throttle](background-throttle.md), with three sets of thresholds | Imports and reports: 105-133 ms instead of over 1,300 |
| A lower kernel priority for compactions | No clear gain, and rejected |

**Not measured:** 30 minutes at 60,000/s, even on cached data; reports on uncached data.

## Peak

**Limit.** The mix [would need](statement-cpu.md#the-least-work) about 15,000 instructions per transaction by estimate, and takes 55,000.

**What stands in the way.** The [profile is flat](peak-day-cpu.md#what-stands-in-the-way): no function has over 3% of the time, and a statement runs through
90 KB of code, so 22% fewer instructions saved only 6-10%. On uncached data, [RocksDB's lookup](uncached-reads.md#what-stands-in-the-way) is a third
to a half of the node.

| Design | Result |
|---|---|
| [Batches, prefetches and cheaper responses](peak-day-cpu.md) | With huge pages, a fifth of the CPU time |
| [Fewer instructions per statement](statement-cpu.md) | 6-10% of the sessions' time |
| [Cheaper locks and commits](commit-path-cpu.md) | About 10% |
| [A profile-guided build](build-flags.md) | 8-13% |
| [Direct reads through io_uring](uncached-reads.md) | 6-22% on one machine, and nothing on the reference setup |
| Batches ordered by statement; lookups on reader threads; another block cache | No gain |

Direct sessions on other schemas reach about [1-5 times](../docs/benchmarks.md#other-workloads) PostgreSQL's rate, against a goal of 4. With 32
sessions, the clients' round trips are the limit, and [spinning threads](near-clients.md) gained 9-20%.

## Isolation

**Limit.** The controls' maxima are 9-13 ms. A commit waits for one whole batch, which takes about 10 ms, so twice the control's p99 cannot hold
over loopback while an import keeps 70% of its rate. It kept 70-116%.

**What stands in the way** of 200 ms: consumers on the primary slow the handoff of the busiest row, and the orders
[queue for it](runs-0.4.0-isolation.md#isolation).

The designs were the [classes](workload-classes.md), [shared decoding](shared-decoding.md), [admission](replay-admission.md) with three limits,
[lookups in the catalog views](catalog-lookups.md), the [pauses](bulk-pacing.md) and the [throttle](background-throttle.md).

**Not measured:** those consumers beside the reserved mix; p99 itself; repeated runs; the idle capacity that consumers and catalog queries get; 1,000 consumers; repricing and a plain
`CREATE INDEX`, which are lock waits. A failover after a burst last took 0.26-0.84 s, against 0.5.

## Overload

[One run](runs-0.4.0-isolation.md#overload) of a few seconds, with 4,900 sessions behind a gateway and six cores, kept 92%. The limit is 100%.
The earlier 51% was [probably pgbench's](lock-scheduling.md#overload). A queue for open transactions was built, lost 10-30%, and was
reverted. **Not measured:** the reference setup, or an overload of minutes.

## Locked rows

**Limit.** The rate at which the busiest row is always locked, counting only the client's delay.

**What stands in the way.** At 0.5 ms, a statement really takes [0.67 ms in the client](lock-scheduling.md#results) and 0.18 ms in the queue for a
thread. The first alone bounds the figure at 75%.

A model compared nine orders of granting. The one that was built raised 5,000 sessions from 22-24% to 54-63%. The
[priority of a lock's holder](session-scheduling.md) gained 13%, and [reservations](reservable-columns.md) remove the lock. **Not measured:** the
reference setup, and anything after those changes.

## Apply

**Limit.** The goal allows 2 µs per row on each single thread.

**What stands in the way.** The replay thread takes [2.9-3.1 µs](parallel-replay.md#bypassing-rocksdbs-insertion), a flush 3.5-3.8, and the one compaction
of level 0 at least 7. On a primary, admission leaves replay idle for over half of the time.

| Design | Result |
|---|---|
| A group descent of the memtable, and helper threads | Replay: 4.1-4.8 µs instead of 8.5-9.6 |
| Bypassing RocksDB's insertion | 2.9-3.1 µs instead of 3.7-3.9 |
| Admitting twice as many keys | 163,000-197,000 inserted rows/s, but orders waited up to three times as long. Reverted. |

**Not measured** again after the pauses and the throttle.

## Scaling

On one 32-core machine, the reserved basket mix [reached](runs-0.4.0-isolation.md#scaling) 63,500/s on a saturated primary with four cores,
and 82,000-92,000/s with six. With 8 and 16 cores it stayed at 78,000-80,000/s and hardly queued, because the rest of the machine was
then too small. The single threads would allow about 200,000/s: on the reference setup, replay and replication each take 4.5 µs per
commit, and less with larger groups.

**Not measured:** a saturated primary with more than eight cores. That needs a large machine with its clients elsewhere. No design was
tried for this target alone.
