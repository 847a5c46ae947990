# Bug: the recheck of a union drops a row

Found by an independent tester of the SQL fixes (a model).

After a lock wait, `FOR UPDATE` omits a row if it joins a `UNION ALL` on a column of a later outer join. It did so
before unions were rechecked too.

Cause: since 8bdc5dd, `list_rescan_keys` looks the union's rows up before that join has set the column to NULL.

The bug is open, and no fix has been tried. `test_recheck_of_a_union_follows_an_outer_join` in
`tests/known_issues/test_open_regressions.py` shows it.
