# Bug: full disk commit blocks reads

All reads hang while a commit waits for disk space.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/transaction/transaction.cc`, `src/wal/wal.cc`, `src/consensus/degradation.cc`.

The bug is open. It has no expected-failure test yet.
