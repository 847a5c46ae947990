# A key change from 1 to 1.00 did not wait for FOR KEY SHARE

- **Found by.** An independent tester of transactions (a model).
- **Symptom.** The cascade missed a concurrently inserted child.
- **Cause.** The lock was upgraded if the index key changed, but referential actions run if the value changes.
- **Fix.** `update_row` also compares the values of referenceable keys.
- **Cost and scope.** One comparison per key column and update, not measured.
- **Test.** `test_equal_key_with_another_scale_waits_for_key_share` in `tests/integration/test_key_locks.py`,
  and `test_change_of_the_scale_of_a_key_cascades_to_a_concurrent_child` in
  `tests/integration/test_isolation.py`.
