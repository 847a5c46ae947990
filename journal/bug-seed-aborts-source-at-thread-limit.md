# Bug: seed aborts source at thread limit

A reseed aborts each source that is at its limit on threads, and a backup from such a node gets XX000.

Found by an independent tester of the recovery fixes (a model). By reading, the verification of the exported
store opens it with two threads.

The bug is open. `test_backup_at_the_limit_on_threads_reports_it` in `tests/known_issues` shows it.
