# Bug: locking lookup ignores snapshot

A lookup by key that locks rows can see rows committed after its snapshot.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/executor/row_lock.cc`.

The bug is open. It has no expected-failure test yet.
