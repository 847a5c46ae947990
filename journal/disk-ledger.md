# One ledger for disk space

## Problem

Eight sessions that loaded 14 GB into four disks of 24 GB got 53100, and one standby began a reseed that could not
fit. Thresholds in the disk monitor, the slot service, the checkpointer, the receiver and the spill directory each
compared the free space with a fraction of the reserve. None knew what the others had yet to write, and three writers
were not limited at all: compactions, bulk commits that do not spill, and a standby without a backlog.

## Design

`disk::Policy` turns one measurement and the open reservations into every limit. It replaces the two backlog limits
with their 10 s timeouts, the margin of 1.5 reserves, the slot service's own arithmetic and `DiskSpace`'s methods.

| Question | Rejected | Chosen |
|---|---|---|
| When does waiting end? | A timeout. It is too short for a slow checkpoint, and a useless stall if nothing can be freed. | WAL waits only while space is returning |
| How does a compaction reserve? | `SstFileManager`'s limit. Exceeding it with a flush makes the store read-only. | A listener that blocks the job before its first output |
| What if a compaction never fits? | Aborting it at a floor. Level 0 would grow until commits hang without an error. | It runs alone |
| Where is credit enforced? | In frames of the WAL stream, which would need a reader beside each sender | The receiver holds each batch before its append. The primary learns the credit from acknowledgments. A long pause still ends the connection. |
| Whose credit holds bulk writes? | Every standby's. One full disk would stop all loads. | The best commit quorum's, and the lag of a standby that would otherwise reseed |

Only the chosen options were built. Short transactions touch no ledger on the primary. A standby reads one atomic per
batch.

Memtables are now at most 1/192 of the disk. With 128 MiB on a disk of 2.4 GB, one compaction of level 0 rewrote the
whole store, which no reservation can make fit at 80%.

## What the simulation found

`tests/unit/disk/simulated_node.cc` runs a load against the policy with random sizes, rates, hung checkpoints, slots, a
follower and seeds. The first policy failed 226 of 1,000 seeds, although the six expected-failure tests already passed.

| Wrong guess | Correction |
|---|---|
| Unapplied WAL needs at most one reserve, because checkpoints keep removing it | Not if one hangs. All of it counts. Disks under 640 MiB exempt up to 64 MiB, because they must hold a few segments. |
| A follower can yield together with the slots | An abandoned slot then cost a reseed. Followers yield half a reserve later. |
| If no space is returning, any amount of WAL may pass | 64 writers passed at once. It is now one segment per measurement. |
| Commits need not leave room for compactions | They do, but wait only for checkpoints |
| A seed may take all that is free | Not what replay and compactions have yet to write |

One of 50,000 seeds then still failed (4462). A reservation did not shorten the credit until the next measurement, so
406 MiB of WAL were admitted into space that had just been promised. With that fixed, 100,000 seeds pass. The model's
reseed has become a large transaction, because a real reseed takes no WAL. CI runs 1,000. Each of seven planted misuses of the policy fails 35 to 448 of those.

The integration test of retained values found what the model lacked. A compaction of 93 MB ran into a disk with 70 MB
beside 152 MB of an abandoned slot's WAL. After that error RocksDB starts no compaction whose inputs exceed the free
space, so the standby never caught up. Slots now yield to a compaction if that makes it fit.

## Loads

`bench.full_disks` on tmpfs, one run each, on 24 shared cores at load averages of 60 to 110. Times therefore say little.

| Disks, share | Before (ebcbfb4c) | After (testing build) |
|---|---|---|
| 2.4 GB, 58% | Completes | Completes; at least 282 MB free |
| 1.2 GB, 58% | All four nodes report `disk_full` | Completes; at least 84 MB free |
| 2.4 GB, 80%, then 40 s of orders at 5,000/s beside a slot | The load gets 53100 | Completes; orders had p99 21 ms and maximum 85 ms; at least 160 MB free |
| The same again, with the estimate below | | No statement failed, but three nodes reported `disk_full` during the load, so no orders ran |
| 1.6 GB, 58%, one standby paused 80% of the time | 53100 | No error and no reseed, but that standby reported `disk_full` and `replication_stalled` |

The second and third rows preceded that estimate. The slowest transaction of a load took 3.3 to 5.6 s. The
cost for short transactions was not measured.

**The slow standby.** Nothing throttles a standby's replay by its own compaction backlog. Its base level grew to
650 MB against a target of 33, and each compaction of level 0 rewrites all of it. With an estimate from level 0 alone,
such a compaction ran out of space and the standby stopped for good. The estimate now includes the base level, and the
standby recovers, but the compaction could still exceed the free space.

Its replay now pauses while a compaction runs, once the next one of level 0 has twice its routine size and a quarter of
the space above the reserve. The bulk throttle's pressure was rejected as the criterion, because it would also delay
standbys and failovers on large disks. One run each, at load averages of 110 to 150:

| Pause | Load | Result |
|---|---|---|
| Unbounded | 1.6 GB, slow standby | It reseeded after 39 s without a stream, probably because the primary follows only a standby that advanced within 30 s |
| At most 1 s per batch | The same | No error, no reseed and no `disk_full`. It reported `replication_stalled`. |
| The same | 2.4 GB, 80% | Completes without a problem; at least 195 MB free |

That report was false: the primary had closed the paused connection, and the next one's first batch was waiting for
credit. A paused stream no longer counts as stalled, but the load was not repeated after that change. The 80% load had
failed in only one of two earlier runs, so one success is weak evidence.

**A backup's hold** was first revoked at once. In 2 of 10 runs its test's filler then took the freed space too, while
it was still filling the disk. A shortage must now last 1.5 s, which also spares a long backup a brief dip.

## Seeds

A seed first only checked the space, so a compaction of the store that it replaces could take that. Seeds and repairs
now reserve, and a compaction that does not fit beside them waits. The source had a second rule of its own, which ended a
transfer once its unsent WAL exceeded the free space, also if it was about to finish. Now only the policy revokes a hold,
after its 1.5 s, and the sender ends when that WAL is gone.

A random fault history found 53100 for a schema change beside an abandoned slot. The refusal is step 3 of the policy,
and stays: letting the slot yield first would let any oversized statement destroy it. But the reservation's message,
unlike a spill's, did not say what had been refused, so neither a user nor the checker could tell it from a full disk.

## Shortages that were none

Two fault runs showed one node's passing trouble reaching the whole cluster. Their logs were lost, so each cause is
shown by a test with the same symptom, which failed before the change.

| Symptom | Cause | Change |
|---|---|---|
| Slots 90-100 MB behind were invalidated after an injected ENOSPC | Any refused write of WAL counted as no free space, for the sake of quotas that the kernel does not report. One refusal on any voter, also the primary, was enough. | Only EDQUOT counts so. A disk that is really full shows in the measurement. |
| 53100 for a large transaction as a standby began to reseed | The standby reported what was left beside its quarantine and its seed's reservation, and the primary refused what did not fit there | A reseeding node sets no limit, like an absent one |
| Found with the second: a reseed invalidated slots | A seed may use three quarters of the reserve, and slots yielded as soon as the reserve was in use | During a reseed they yield only below the last quarter |

Rejected for the first: a delay, after which a longer fault would still cost the slots; and never yielding on a standby,
which under a real quota could not even store the record that drops the slot. Rejected for the second: a test on the
primary, which cannot tell that a standby with a checksum failure is reseeding.

## At full size

One run of 9dc7c00, before replay was slowed, on four 8-core VMs with 24 GB free each: eight sessions loaded 77,300,002 rows
(13,946 MB) in 250 s, and the slowest transaction took 0.8 s. No statement failed, no node reseeded, and all had the same rows.
The least available space was 6,379 MB.
