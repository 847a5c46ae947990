# Bug: single node copy elects itself

A node started on a copy from when it was the only member becomes a second primary.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/consensus/recovery.cc`.

The bug is open. It has no expected-failure test yet.
