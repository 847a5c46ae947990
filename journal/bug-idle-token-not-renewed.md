# Bug: idle token not renewed

An idle session's token can expire without renewal.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/gateway/relay.cc`.

The bug is open. It has no expected-failure test yet.
