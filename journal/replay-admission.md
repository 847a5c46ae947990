# Admission by the cost of replay

## Problem

A commit is acknowledged after the one replay thread has applied all earlier records. Batches below the spill threshold had
no limit, so an order waited for up to 32 of them, of 18,000 keys each. Commits also wait for the standbys' syncs but not
for their replay, so a burst left slower standbys behind, and a failover waited for that backlog.

## Design

`TermLog::admit_write` is the one point, before the append. It waits for [compactions](compaction-pacing.md), and then
for `ReplayAdmission`.

- **The cost is a count of keys**, plus one per KiB. An earlier stress test measured 0.6-1.1 µs of replay per key. A write counts from its
  admission until the applied LSN passes it, not until its session wakes, which is background work.
- **The order is by virtual finish time.** In FIFO order, a transaction of 300 keys would wait for 32 batches. Ordering by
  arrival plus cost fails once the queue is longer than a cost. Taking the last admitted finish time as the virtual time
  fails too: equal batches then share one finish time, and all precede a newcomer. So each admission advances it by
  its cost divided by the number of waiters. These three were reasoned, not built.
- **The deadline runs from the previous admission**, at 50 µs per key. One from the arrival would admit everybody under
  overload, and a fixed one would starve chunks of 512 keys beside stalled standbys.
- **A lock holder that others wait for goes first, but obeys both limits.** Otherwise batches that share a counter row
  would escape them.
- **A standby's lag** is the time from the primary's apply of the first record that it lacks until its report. So neither
  the replay of one large record nor the heartbeat interval counts. A report that is older than 500 ms is ignored, or a
  paused standby would hide the others' lag. No message changed, so it works beside older releases.

## Results

The [setup](workload-classes.md#method) is that of the workload classes, which both variants have, with four cores for the
standbys and two for the clients. Sessions insert rows with nine keys for 3 s. Row counts and totals matched in every run.
The load average was 14-30, and the controls' maxima were 12-28 ms.

| Beside the mix | Before: median; maximum, ms; rows/s | With admission, two runs |
|---|---|---|
| 8 sessions, 100 rows per batch | 8; 26; 53,700 | 8, 9; 27, 40; 54,100, 46,700 |
| 8 sessions, 1,000 rows | 41; 126; 74,000 | 9, 9; 30, 30; 61,700, 63,700 |
| 32 sessions, 2,000 rows | 1,100; 2,269; 74,000, with orders at 10,800/s | 14, 14; 47, 46; 64,000, 66,700 |

Two further runs of the chosen variant had maxima of 0.5 s and 3.1 s with 32 sessions. Their controls had 0.65 s and 2.9 s,
because other work took the cores.

The variants of the limit ran at load averages of 37-90, so they show only a direction:

| Admit while | 8 x 1,000 rows: median, ms; rows/s | 32 x 2,000 rows |
|---|---|---|
| Under 32,768 keys are unapplied | 53; 67,700 | 57; 70,700 |
| Under 16,384 are (two runs) | 30, 54; 60,300, 53,700 | 59, 25; 44,700, 50,000 |
| At most 16,384 are with this write, or none (chosen) | 18; 42,300 | 60; 46,700 |

The first guess was the second row. It admits two batches of 9,000 keys, which would have changed little in the peak day's
import. The chosen rule leaves replay idle while the next batch is encoded and synced, which costs 10-17% of the rows.

**Failover.** Three standbys shared two cores. Eight sessions inserted batches of 2,000 rows for 8 s beside the mix, and then the
primary was killed. Three alternating runs, at load averages of 41-65:

| | Write gap, s | The best standby's lag, MB | Rows/s |
|---|---|---|---|
| Before | 2.4, 4.4, 6.0 | 33, 67, 108 | 45,300, 66,300, 75,300 |
| With admission | 0.84, 0.42, 0.26 | 3.3, 2.5, 1.2 | 36,800, 34,300, 30,000 |

Twice the limit was tried again with [faster replay](parallel-replay.md), and rejected.

## What remains

An order still waits for one whole batch, so its p99.9 is 1.1-4.6 times the control's. Only applying a record in parts, or on
several threads, would remove that. The limit of 100 ms was not varied.
