# The limit on threads aborted the node

- **Found by:** an independent reviewer of the code (a model).
- **Symptom:** concurrent queries or a replayed `TRUNCATE` ended in an uncaught `std::system_error`.
- **Cause:** several threads started on demand without a handler.
- **Fix:** the scheduler continues with its threads, the reclaimer and the spill cleaner retry later, and the
  I/O pool keeps its last thread. Regular expression searches, background promotions and reseeds get 53000.
  The deletion thread starts with the store, and the temporary store opens without threads.
- **Failed attempt:** with a single I/O thread, a parallel worker waited for its own queued readahead. A thread
  that waits for a job that has not started now runs it.
- **Test:** `test_node_survives_the_limit_on_threads` in `tests/integration/test_exhausted_resources.py`.
- **Limits:** a start, and the reopening after a reseed, still need their threads, as does RocksDB's recovery
  from a failed sync.

Two tests in `tests/known_issues/test_open_recovery_bugs.py` show that the reopening then exits with an error,
and that RocksDB's `StartErrorRecovery` aborts the node after a sync has failed with ENOSPC.
