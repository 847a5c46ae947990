# Bug: a failed cursor blocks DDL

Found by an independent tester of the SQL fixes (a model).

After a failed `FETCH` and `ROLLBACK TO`, `TRUNCATE` gets 55006 until the cursor is closed.

Cause: the check of 045733d counts every cursor that has not reached its end.

The bug is open, and no fix has been tried. `test_failed_cursor_does_not_block_truncate` in
`tests/known_issues/test_open_regressions.py` shows it.
