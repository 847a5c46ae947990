# CREATE INDEX CONCURRENTLY hid rows from SKIP LOCKED and failed NOWAIT

- **Found by.** An independent tester of transactions (a model).
- **Symptom.** No row, or 55P03, although no client held a lock.
- **Cause.** Each step of the build holds FOR SHARE on up to 512 rows until its commit is visible.
- **Fix.** A request that must not wait polls while only such locks block it; in the queue it could end up
  behind a client. To keep that wait out of deadlocks, a step releases its row before it waits for a unique key.
- **Cost and scope.** SKIP LOCKED and NOWAIT can wait for one step of a build.
- **Test.** `test_index_build_hides_no_row` and the test after it in `tests/integration/test_key_locks.py`.
