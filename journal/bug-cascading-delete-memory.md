# Bug: cascading delete memory

`ON DELETE CASCADE` into several tables exceeds the memory budget.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/executor/foreign_keys.cc`.

The bug is open. It has no expected-failure test yet.
