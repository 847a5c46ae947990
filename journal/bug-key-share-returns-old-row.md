# FOR KEY SHARE waited for a writer and then returned the old row

- **Found by.** An independent tester of the core (a model).
- **Symptom.** After FOR UPDATE and an update of another column, the waiter got a version that no longer existed
  and that failed its condition in the new one.
- **Cause.** The snapshot's row stood whenever the keys were equal, whatever lock the writer had held.
- **Fix.** It stands only if the key values are identical, and the request did not wait for a FOR UPDATE lock
  that preceded the write.
- **Cost and scope.** A request that arrives after such a writer has released its lock still returns the
  snapshot's row. So does one that waits for a spilled transaction, which does not release its locks early. A
  first version assumed a key change there, and differed from PostgreSQL when the lock followed the write.
- **Test.** `test_key_share_that_has_waited_rechecks_the_row` in `tests/integration/test_isolation.py`.
