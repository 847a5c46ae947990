# Bug: unconfirmed commit revealed

`UPDATE ... WHERE id = 1 AND amount = 12` could report `UPDATE 1`, and `nextval` under `CASE` could run, because
of a commit that a failover could still discard.

Listed by a review (a model) of the project's manual, journal and earlier work.

**Cause.** A writer builds on an unconfirmed row version. It waited before it reported a failed condition, but
not a passed one. `nextval` was exempt from the wait before side effects.

**Fix.** A primary key lookup with further conditions, and `ON CONFLICT DO UPDATE ... WHERE`, wait for the
version that they tested. Other scans test the confirmed version first. `nextval` waits in a statement that
locks existing rows, so a plain `INSERT` after an update of a contended row still does not.

**Test.** Four new cases of `test_result_that_reveals_a_commit_waits_for_it` in
`tests/integration/test_unconfirmed_commits.py`. One case of `test_writes_of_a_contended_row_do_not_wait`
asserted the old behavior and is gone.
`OnlyReturnedDataWaitsForUnconfirmedCommit` did too, and now updates by key alone.

**Cost.** Those statements wait for up to one commit.

**The success of an update** also showed that its expressions and constraints did not fail on the unconfirmed
version. A wait in each such update would end early lock release. So the update evaluates them on the confirmed
version too, and waits if they fail there. It waits without that test if it assigns a column of an index or
foreign key, if an expression cannot run twice, or if the row is its own transaction's write. The cost is that
wait, or one read of the store; it was not measured. Seven more cases of the same test show it.
