# Bug: equally full disks block switchover

If all disks are nearly full, a switchover is refused and `cluster restart` stops halfway. Release 0.2.0 does
not have this bug.

Found by an independent tester of the recovery fixes (a model). By reading, `Node::check_promotion` does not
compare the standby's disk with the primary's.

The bug is open. `test_switchover_succeeds_between_equally_full_disks` in `tests/known_issues` shows it.
