# The waiter of a deleted row waited for a new row

- **Found by.** An independent tester of the row lock fixes (a model).
- **Symptom.** After a DELETE had committed, a waiting UPDATE went on waiting for another transaction's new row
  with that key, and could get 40P01. So did a cascade, and the waiter of a row that got another primary key.
- **Cause.** Locks belong to keys, and the waiter asked only before the wait whether its row had left the key.
- **Fix.** A commit wakes the waiters of each key from which it removes a row. Those that wait for that row leave
  the queue.
- **Cost and scope.** One more lookup in the lock table for each deleted row of an unspilled commit.
- **Test.** `test_waiter_of_a_removed_row_does_not_wait_for_a_new_one` and
  `test_cascade_to_a_deleted_row_does_not_wait_for_a_new_one` in `tests/integration/test_isolation.py`.
