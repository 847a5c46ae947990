# Bug: cancel hits later statement

A cancel request that has already returned can abort the next statement.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/gateway/gateway.cc`.

The bug is open. It has no expected-failure test yet.
