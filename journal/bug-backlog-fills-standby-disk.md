# Bug: a backlog fills a standby's disk

**Found by** a reader (a model) of the [withdrawn work](withdrawn-work.md).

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

**Open.** A small disk can still fill if a checkpoint needs more than the remaining space or over 10 s, or if one
transaction's WAL exceeds the disk.
That tester also saw once that 94 MiB arrived within 200 ms of a standby's start, and left too little space for a
checkpoint. The cause is unknown, and 12 further runs passed.

The fix is incomplete. `test_backlog_does_not_fill_a_standby_that_commits_need` and
`test_crash_during_a_backlog_causes_no_reseed` had passed ten times on an overloaded machine. On a quiet one, the
first timed out in three of three runs and the second in one of two, so both are now expected failures. The likely
causes, from reading, are that the WAL then outruns the pause: `Node::should_pause_stream` pauses only in WAL that
is known to be committed, and its limits are set only every 200 ms. No further fix has been tried.
