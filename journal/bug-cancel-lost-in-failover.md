# Bug: cancel lost in failover

A statement that is cancelled during a failover can still commit.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/gateway/router.cc`.

The bug is open. It has no expected-failure test yet.
