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
commit quorum, or two heartbeats show that commits wait (`MemberFaultTest.StandbyLearnsThatCommitsNeedIt`). A
standby that commits need can thus still fill its disk. A checkpoint that needs more than the remaining space
can still fill a small disk.

**Open.** A further tester (a model) reproduced two cases on a disk of 150 MiB. If the primary of three nodes is
killed during the catch-up, the standby stops pausing and fills its disk, and no node can commit (5 of 5 runs).
And a slot that lagged while the standby was away retains the whole backlog there, because its advance is at the
end (3 of 3; `test_standby_catches_up_after_a_slot_has_lagged` in `tests/known_issues`). Left to try: always pause
below half of the reserve, and reseed in the second case.
