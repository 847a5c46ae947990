# The CPU time of locks, commits and the scheduler

## Problem

For the reserved basket mix through gateways, commits took 12% of the primary, reservations 8-11%, the scheduler 7% and the link
2.5%. No function had more than 3%, and the largest ones waited for cache misses.

## Method

The primary had three cores, and two standbys, two gateways and 2,400 unthrottled sessions had five. The machine's load was 80-160.
Variants alternated 30-50 times for 0.1-0.3 s, and figures are medians of the paired ratios of the sessions' CPU time per commit.
Shares are from one profile each, so they are only indications. The clients checked each response, and the tables were not checked.

## Changes

| Change | Gain |
|---|---|
| Relayed sessions run without [stages](session-cpu.md), because they make no system call | 6% |
| A chained hash table for locks, and inline integer arithmetic for reservations | With the above, 10%. Removing an entry had 1.2% of the profile, and arithmetic 3,000 instructions per transaction. |
| A link prefetches the streams of 16 frames together | Its share fell from 2.5% to 1.1% |
| A commit prefetches its reservations, lock entries and escrows | Its share fell from 11.8% to 9.5%, while that of all sessions fell by about a tenth |

[Placement](thread-placement.md) and [larger groups](group-interval.md) have their own entries.

## What failed

These were a few lines each behind a switch, and were not committed.

| Design | Sessions' CPU time |
|---|---|
| A batch runs the sessions with the same statement in a row | 0.99 |
| The same with batches of 32 or 63 | 0.96-1.06 in shorter series, whose noise was as large |
| No batches | 0.94, like no stages |
| No prefetch of a session's memory | 1.04 |

We had expected most from the order of statements. Callgrind counts an instruction cache miss for every 30 instructions, but one
statement presumably exceeds that cache by itself.

## Not built

- **A commit without its second wakeup.** Releasing its locks costs 2% wherever it runs, so only about a quarter of the scheduler's
  7% could go. The response and its resume point would have to be built before the outcome is known. Sending to the standbys already
  overlaps the local sync, and the acknowledgment needs the apply for read-your-writes.
- **Reads that wait only for the commit LSN that has left the primary.** That [design](peak-day-cpu.md) is not safe. A row lock reads
  the store, which shows a batch before replay publishes it, and records no dependency for such a version. Only the wait for the
  commit LSN keeps the next read from showing an older row. The wait would have to include the batch that is being applied.
- **Locked rows at 80% of the limit.** The client's own 0.67 ms per statement [bounds](lock-scheduling.md) them at 75%.
