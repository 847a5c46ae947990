# Bug: removal relies on full voter

`remove-node` succeeds even if the remaining quorum needs a node with a full disk.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/consensus/reconfiguration.cc`.

The bug is open. It has no expected-failure test yet.
