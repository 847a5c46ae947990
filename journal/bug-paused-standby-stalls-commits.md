# Bug: paused standby stalls commits

Without node2, pausing a standby delays commits by 0.9 s.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/consensus/membership.cc`.

The bug is open. It has no expected-failure test yet.
