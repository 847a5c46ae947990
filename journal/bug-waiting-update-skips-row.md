# Bug: waiting update skips row

After a lock wait, `UPDATE` can miss a row that still qualifies.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/planner/semi_joins.cc`.

The bug is open. It has no expected-failure test yet.
