# Bug: idle session ends after upgrade

The first switchover after an upgrade disconnects sessions that stayed idle.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/session/session.cc`.

The bug is open. It has no expected-failure test yet.
