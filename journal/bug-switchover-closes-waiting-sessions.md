# Bug: switchover closes waiting sessions

Sessions that are waiting for their client can be disconnected by a switchover.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/relay/demotion_policy.cc`.

The bug is open. It has no expected-failure test yet.
