# Bug: REPEATABLE READ misses changes of a locked row

Found by an independent tester of the lock fixes (a model). PostgreSQL gives 40001 at once in both cases.

- `FOR KEY SHARE` returns a row that one transaction has deleted, if another has inserted its key again.
  `Write::is_exclusive_update` ignores removals.
- A statement waits for a third transaction's lock on a row that has already changed, and can get 40P01.
  `Transaction::lock_row` compares the versions only after the wait.

Both are open, and no fix was tried. `tests/known_issues/test_open_lock_bugs.py` shows them.
