# Bug: cascading standby keeps fallback

A cascading standby that has left its upstream reports a return that never happens.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/replication/receiver.cc`.

The bug is open. It has no expected-failure test yet.
