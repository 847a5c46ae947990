# Bug: a backup is refused on a lagging standby

Found by an independent tester of the operator's tools (a model). `backup create` failed on a standby that lagged
by 7 s, where 0.2.0 waits for 10 s. No release has this bug.

Cause: the command uses a replication connection, and the [wait of such a login](bugs/refresh-publication-omits-table.md)
ended after 5 s.

Fix: it lasts 8 s. With 10 s, the command's own connection timeout sometimes hid the refusal and its hint. Cost: a
consumer leaves a lagging node 3 s later, and a backup is still refused at a lag of 8 to 10 s.

Test: `test_backup_waits_for_a_standby_that_lags_by_six_seconds` in `tests/integration/test_late_slot_commands.py`.

`test_backup_waits_for_a_standby_that_lags_by_nine_seconds` in `tests/known_issues` shows the remaining refusal.
