# A statement on a former primary read the next term's commits

- **Found by.** An independent tester of request histories (a model).
- **Symptom.** A direct session's statement that waited for a lock across a switchover reported 0 rows, 23503 or
  XX001 for rows that always existed. If the next primary had dropped a parent table, the former one crashed.
- **Cause.** A writer reads the newest rows and catalog, and relies on its locks to keep them stable. Those locks
  do not hold up the replay of a later term, and the lease was checked only at the start of a statement.
- **Fix.** The applier records the start of a later term before it applies any of it. Each read of the newest
  state then gives 40001, and so does a read that would combine the later term with own writes or an older plan.
  Ending the lock waits at the step-down was rejected, because a slow statement needs no wait.
- **Incomplete attempt.** At first a new statement's snapshot was not checked. Another independent tester (a model)
  found that the deferred checks of a `COMMIT` then applied own DDL to the next term's catalog, and crashed.
- **Cost and scope.** An atomic load for each such read. A plain query still finishes on the former primary.
- **Test.** `tests/integration/test_former_primary_statements.py`.
