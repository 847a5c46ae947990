# DELETE skipped a row that its transaction had inserted

- **Found by.** A developer (a model), by reading `Transaction::lock_row`.
- **Symptom.** `DELETE` reported 0 rows and left the row, if another session checked a foreign key to it at
  that moment.
- **Cause.** That session holds the key's lock until it finds no row. The deleter saw a lock holder and no row in
  its snapshot, and took the row for the holder's uncommitted insert.
- **Fix.** For a key that the transaction has written, it waits for the lock.
- **Cost and scope.** One lookup in the write set for each contended lock.
- **Test.** `test_own_row_is_deleted_while_others_probe_its_key` in `tests/integration/test_isolation.py`.
