# Row locks and a memory pool deadlocked for 60 s

- **Found by.** An independent tester of queries (a model).
- **Symptom.** Thirty sessions that locked and updated one 1 MB row all stopped, until the holder got 53200.
  Large statement texts did the same.
- **Cause.** The sessions that waited for the lock held all grants of the pool, and had borrowed the free work
  memory.
- **Fix.** The lock table marks a task once another waits for it, and each pool has a further share for marked
  tasks. Releasing a grant during a lock wait was rejected: the waiter's row or parse tree stays in memory.
- **Cost and scope.** The share is a quarter of the pool, or one larger request. Marked tasks that fill it while
  they wait for other locks can still cause 53200 after 60 s.
- **Still open.** Each task in a chain of lock waits keeps its row in memory, so no fixed share covers every
  chain. Waiters would have to move their rows to disk, which was not tried.
- **Test.** `test_lock_waiters_leave_memory_for_the_holder` in `tests/integration/test_session_memory.py`.

`test_chains_of_lock_waiters_leave_memory_for_the_holder` in `tests/known_issues` shows the open case.
