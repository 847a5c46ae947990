# Bug: corrupt primary reseed deadlock

With only two nodes up, the reseed of a corrupt primary deadlocks.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/replication/receiver.cc`.

The bug is open. It has no expected-failure test yet.
