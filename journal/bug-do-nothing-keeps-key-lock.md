# Bug: do nothing keeps key lock

A key that `ON CONFLICT DO NOTHING` skips stays locked, which blocks other writers.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/executor/modify.cc`.

The bug is open. It has no expected-failure test yet.
