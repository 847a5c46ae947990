# Bug: mode switch latency

Found by a reader of the manual and the journal (a model). During mode switches, commits have taken 249 ms, and
473 ms on IOPS-limited disks. The bound is 200 ms. On those disks, each node also stalled every 30 s.

Cause of the periodic stall: the sync pacer stopped pacing at once, to learn whether the limit still applied. The
syncs then used all tokens at the start of a refill period, and every session waited for the rest of it.

Fix: the pacer halves its interval in steps, and resumes at the first short stall. With a simulated bucket of 15,
150 or 30 syncs per 100 ms, the longest sync in 300 s fell from 97, 70 and 94 ms to 25, 21 and 27 ms. No real
disk with a limit was available for a measurement. A continuous decay gave stalls under 25 ms, but three times
as many, which an existing test rejects.

Test: `ProbesAnUnchangedLimitWithoutALongStall` in `tests/unit/wal/sync_pacer_test.cc`.

Open: the causes of the 249 ms and the 473 ms are unknown.
