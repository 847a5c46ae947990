# Bug: a backlog fills a standby's disk

**Found by** a reader (a model) of the [withdrawn work](../withdrawn-work.md).

**Symptom.** A standby with a disk of 200 MB and 1 MB of rows was paused during 400 MB of updates. It then filled
its disk with WAL and had not caught up after 45 s, in 3 of 3 runs, one of them on 0.2.0. With 250 MB it recovered.
On a disk of 100 MB, 200 MB of fast updates did the same without a pause.

**Cause.** The receiver ignores the disk reserve. The disk monitor requests a checkpoint only below the reserve,
and the receiver can take all of it before that checkpoint has written the row store. No WAL can then be removed.

**Fix.** The disk monitor publishes the LSN at which 7/8 of the reserve would be left. Half was too little on a
disk of 100 MB, because of the WAL's preallocation. There, a standby pauses a stream whose WAL is already
committed, until there is space, for at most 10 s. `test_standby_catches_up_with_a_backlog_larger_than_its_disk`
in `tests/integration/test_exhausted_resources.py` shows it. With the first version, a tester (a model) stalled
commits for 1.7 s by killing the other standby during a pause. So a pause ends once the connected peers are no
commit quorum, or two heartbeats show that commits wait (`MemberFaultTest.StandbyLearnsThatCommitsNeedIt`).

A further tester (a model) reproduced two more cases on a disk of 150 MiB.

**A standby that commits need.** If the primary of three nodes was killed during the catch-up, the standby stopped
pausing and filled its disk, and no node could commit again (5 of 5 runs). Below 3/4 of the reserve, a standby now
pauses even then, but only while it lacks committed WAL and has more than the three segments that a slot can keep.
That can delay commits by up to 10 s if no WAL can be removed. Test:
`test_backlog_does_not_fill_a_standby_that_commits_need`.

**A slot's lag.** A slot that lagged while the standby was away retained the whole backlog there, because its
advance, drop or invalidation is at the end (3 of 3 runs). Below its reserve, a standby that lacks committed WAL
now releases just enough of the slots' oldest segments. It invalidates the slots that still need those segments at
the end, as it would have done had it never been away. A reseed was rejected, because it needs space for a second
copy. Test: `test_backlog_invalidates_only_slots_that_still_lag`.

A tester (a model) of that fix killed the standby late in its catch-up. It then took the discarded WAL for a lost
segment, and repeated a reseed that could not fit. The file `slot_wal_discarded` now records the discard until no
slot needs that WAL. Test: `test_crash_during_a_backlog_causes_no_reseed`. That tester also lost a slot that lagged by
29 MiB, because the discard rounded up to a segment's end. It now spares the last 32 MiB
(`test_backlog_invalidates_no_slot_that_lags_little`).

**A stream that outruns the monitor.** That tester also saw once that 94 MiB arrived within 200 ms of a standby's
start, and left too little space for a checkpoint. On a quiet machine,
`test_backlog_does_not_fill_a_standby_that_commits_need` then timed out in three of three runs, and
`test_crash_during_a_backlog_causes_no_reseed` in one of two. There were two causes.

- The limit assumed that a byte of WAL takes a byte of disk, but each segment keeps 1.25 MiB of preallocation. In a
  trace of the first test's steps, five segments arrived between two checks, and the disk was full when the stream
  paused. The limit now grants only half of the usable space, at any speed. The same trace then kept 7.75 MiB free.
- At the limit, each check admitted one more batch, so a slow checkpoint lost the rest of the reserve. The pause now
  includes the limit's own LSN. `test_backlog_waits_for_a_slow_checkpoint` failed before the fix.

Reading found two gaps at startup, which have no tests of their own: there was no limit before the first check, and
none for a node that started below it. On the loaded machine of this fix, the two older tests passed 7 of 7 runs
before it and 10 of 10 after it, so only the trace and the new test show the difference.

**Cost.** A catch-up can wait for the next check, up to 200 ms, whenever it has used half of the usable space. If no
WAL can be removed, the pause of 10 s admits nothing, and it repeats after a restart.

**Since then,** the [disk ledger](../disk-ledger.md) has replaced these limits and their 10 s timeout, and a standby without a
backlog pauses too. `test_current_standby_waits_for_a_slow_checkpoint` in `tests/integration/test_disk_ledger.py` shows that.
