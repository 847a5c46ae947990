# ON CONFLICT DO NOTHING kept the lock of a skipped key

- **Found by.** An independent tester of transactions (a model).
- **Symptom.** 40P01 for two transactions that never wait in PostgreSQL.
- **Cause.** The keys of earlier arbiters stayed locked when a later one had a conflict.
- **Fix.** The skipped row rolls back to a savepoint.
- **Test.** `test_skipped_insert_keeps_no_key_lock` in `tests/integration/test_key_locks.py`.
