# Bug: a failed cursor blocks DDL

Found by an independent tester of the SQL fixes (a model).

After a failed `FETCH` and `ROLLBACK TO`, `TRUNCATE` gets 55006 until the cursor is closed.

Cause: the check of 045733d counts every cursor that has not reached its end.

Fix: a cursor whose fetch throws counts as ended. Its portal refuses every later fetch.

`DROP SCHEMA ... CASCADE` had the opposite fault: it skipped the check for cursors and deferred foreign keys. The check
is now in `drop_tables`, which both statements call, so it gets 55006 as in PostgreSQL.

Tests: `test_failed_cursor_does_not_prevent_ddl` and `test_table_in_use_prevents_the_drop_of_its_schema` in
`tests/integration/test_cursors_and_ddl.py`.
