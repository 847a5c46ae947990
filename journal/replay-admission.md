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
