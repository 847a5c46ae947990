# Bug: the waiter of a deleted row waits for a new row

Found by an independent tester of the row lock fixes (a model). After a DELETE commits, a waiting UPDATE goes
on waiting for another transaction's new row with that key, which it will skip, and can get 40P01. 0.2.0 has
this too.

Suspected cause: `Transaction::lock_row` checks whether the row has left its key only before the wait. No fix
was tried.

The bug is open. Its expected-failure test is `test_waiter_of_a_deleted_row_does_not_wait_for_a_new_one` in
`tests/known_issues/test_open_lock_bugs.py`.
