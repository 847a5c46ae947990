# Bug: an idle locking cursor retains spill files

Found by an independent tester of the row lock fixes (a model). One idle `FOR UPDATE` cursor kept the spill
file of each large DELETE, also of other tables, until writers got 53400. 0.2.0 keeps none.

Suspected cause: deletions now enter the key update log, and `KeyUpdateLog::add_reader` retains them for all
tables. Readers should name the tables that they lock. That was not tried.

The bug is open. Its expected-failure test is `test_locking_cursor_retains_no_spill_of_another_table` in
`tests/known_issues/test_open_lock_bugs.py`.
