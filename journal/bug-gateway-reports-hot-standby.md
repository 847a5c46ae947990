# Bug: gateway reports hot standby

A new gateway session can be told `in_hot_standby=on`.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/session/session.cc`.

The bug is open. It has no expected-failure test yet.
