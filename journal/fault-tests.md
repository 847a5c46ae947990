# Fault tests

## Problem

The guarantees had to be checked from the clients' side alone, by an author (a model) who had not
written the server, while the mode switches. The obvious oracle, one permanent slot that gives the
commit order, would keep rich mode on and so hide the switch.

## Decisions

**Self-describing rows instead of a reference stream.** Each account holds its version, its balance and
the ids of its last two transfers. Every row that anyone sees then states two facts about one version
chain, and the checks are dictionary lookups and one sweep over time: 860,000 deliveries take 12 s.
Half of the transfers return no data, because a `RETURNING` clause waits for its dependencies and would
never exercise early lock release.

**Namespaces instead of TCP proxies.** A proxy acknowledges packets itself, so it can neither lose nor
duplicate them, nor look like a silent machine. The test kernel has no netem, hence the TUN relay. The
cost is that the tests need root. The driver is process 1 of a PID namespace, which ends all nodes and
mounts with it.

**One preloaded library** shifts clocks and delays or fails syncs. Block I/O throttling differs between
cgroup versions and cannot fail a sync. The monotonic clock is not shifted: leases assume that it runs.

**A pgbench process per session**, restarted on exit, gives reconnecting sessions with libpq's real
multi-host logic. It is expensive. With 800 sessions, regaining 90% of the throughput after a switchover
took 7.5 to 10.4 s on 8 cores and 2.5 to 3.0 s on 32; with 64 sessions on 8 cores, 1.4 to 1.7 s. That
figure is therefore mostly the clients' process starts and SCRAM. A lighter client was not tried.

## Server bugs found

| Symptom | Cause | Fixed in |
|---|---|---|
| A standby showed a commit that a later read on the primary lacked (79 of 5,652 reads; no fault needed) | The primary's replay lagged its commit LSN | fa16537 and the following change to the node |
| The primary listed a slot whose drop a standby had acknowledged | The same | 1677b61 |
| Abort on a full disk | An assertion in RocksDB's info logger | 2cf5b78 |
| No 53100 on a full disk; every session hung in a commit | The WAL write, and after that fix a RocksDB flush, met ENOSPC before the free-space poll | 6d14b94, cd120ed |
| A node never started after a bit flip in `local_slots` or `store/CURRENT` | Not treated as repairable corruption | by 454351f |
| Permanent loss of the election quorum | A compaction found a 16 s old bit flip while another node was corrupt, and its node discarded an intact WAL and vote | 90cef81 |

Corruption found at startup still costs the node its vote, so two such nodes at once need the operator.

## Errors in the tests

No limit or seed was changed.

- The checker required every slot to omit commits acknowledged before its creation. A local slot on a
  standby starts at the replay position, so that is wrong for it. The slot code's author agreed.
- `standby-faults` reported delivery delays of up to 4 s on healthy nodes. The first guess, a detour
  that picked the consumer's own node, was wrong: fixing it changed nothing. The next fault began while
  the previous target's consumer was still changing nodes. A 3 s interval between faults removed them.
- The measurements read pgbench's logs after their directory had been removed, and so at first covered
  only the transfers.
- The first build "without the WAL sync" passed the power loss test, because the edit had removed the
  sync after a truncation. Without the one in `SegmentStore::sync`, the cluster never recovered from a
  power loss on all nodes. With the file systems synced 0.7 s before the loss, it did recover, and the
  checker reported 85 lost commits, 85 phantom deliveries and lost slots.

## Eight cores are too few for the time limits

With four nodes and all clients on one 8-core VM, the maximum commit latency measures the clients'
queueing. Windows without a fault were added as a control, and runs at half the rate beside the others.

| Machine, orders/s | Runs within 200 ms | Worst with a fault | Worst without |
|---|---|---|---|
| 8 cores, 10,000 | 0 of 9 | 47.6 s | 36.2 s |
| 8 cores, 5,000, b30f06e | 2 of 3 | 255 ms | 251 ms |
| 8 cores, 5,000, be3cdb2 | 3 of 3 | 151 ms | 196 ms |
| 32 cores, 10,000 and 5,000, be3cdb2 | 2 of 2 | 69 ms | 29 ms |

The write gap of a killed primary also missed 500 ms on 8 cores, in 2 of 6 kills on 08be364 (511 and
522 ms), and in none of 6 on be3cdb2 (334 to 440 ms), with no fix in between. Those machines held only
4,800 to 14,500 of the 20,000 orders/s. The election ended 27 to 129 ms after the peers saw the
connections close, so most of the gap probably passes in the kernel's teardown of the process; that was
not traced. Counting only sessions that must reconnect, the gaps on 8 cores reached 565 ms for a
switchover and 777 ms for a kill. On 32 cores all gaps met their limits.

`tests/run_switch_races latency` passed on a2b3446 (maximum 91 ms with cluster slots, 143 ms with local
ones) and failed on 3a3c9cd (181 and 249 ms). The runs were on different 8-core VMs, so a regression
and machine noise are both possible. The test now prints a session's first transaction apart, because
pgbench's startup was the suspect. That guess was wrong, or at least not needed: 48440ce, on a VM with no CPU
steal, gave 97 ms in first transactions and 103 ms later, so the failure did not recur and its cause was never
observed. What was observed is that the same VM type loses up to 30% of its CPU time to the host for minutes,
and that a session then stalled whenever its one thread did. [The shared job queue](session-scheduling.md)
removed that dependence: b8a9d7f gave 81 and 69 ms on the same VM, with 27% more commits. Both full runs
of 4401be0 passed, with the limit and the load unchanged.

## Where the time of `standby-faults` goes

It failed twice more on 8 cores. pgbench logs how long a transaction waited for its session, so the kept
logs separate that queueing from the response time.

| Commit | Fault | Latency | Its response time | Longest response in the run | Worst without a fault |
|---|---|---|---|---|---|
| bce0b34 | `kill:upstream`, `silence:standby` | 212, 291 ms | 11, 17 ms | 109 ms | 105 ms |
| 77ef475 | `silence:upstream`, `delay:upstream` | 238, 270 ms | 23, 14 ms | 119 ms | 114 ms |

All four came 0.6 to 3.4 s after the fault had healed, in seconds with 14 to 18% idle CPU instead of 22%,
and a median response of 11 to 14 ms instead of 4 to 6. A session's transactions arrive 26 ms apart on
average, so some queues grow. The probable cause is the CPU time that the returning standby and its
consumer need to catch up; it was not profiled. CPU steal, the first guess, is not sufficient: it was 9%
in the first two of those seconds, but 4% and 1% in the others.

## Independent check of changes to the tests

The changes from fedd21d to 125b6f9 leave the limits, counts and each seed's faults as they were. Three
affect the existing scenarios:

- `check_sqlstates` accepts 58030 during a failed sync, and 53100 for a large transaction on a filling disk.
  Neither occurs in the 80 histories of `random` on 77ef475 and 125b6f9, so they satisfy the former rule too.
- A consumer without deliveries waits one second longer in each new stream before it changes nodes.
- A level check that lasts over 5 s disconnects once another node commits. That hid a server fault, and
  was [reverted](soak.md).

## A deposed primary that said it was the primary

Seed 201 on 18b0c83 reported a local slot, created "on the primary", that delivered commits older than its
creation. The slot was right; the node was no longer the primary. A replication session had waited for the
lease, was woken by the demotion, and evaluated `pg_is_in_recovery()` from the node's role before the node had
been notified. The race came with replacing a polling loop, which read the node's role, by a wait on the
replicator. The function now uses the session's own term, and a local creation waits for the lease too.

## Details of the implementation

The writers transfer amounts between 16 accounts beside the order mix, and consumers switch the mode about
once a second.
