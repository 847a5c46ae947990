# Bug: idle gateway misses added primary

A gateway without traffic does not discover added nodes, even once one is the primary.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/gateway/router.cc`.

The bug is open. It has no expected-failure test yet.
