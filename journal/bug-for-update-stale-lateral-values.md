# Bug: for update stale lateral values

After a lock wait, `FOR UPDATE` with a lateral subquery can return a row that no longer qualifies.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/executor/row_lock.cc`.

The bug is open. It has no expected-failure test yet.
