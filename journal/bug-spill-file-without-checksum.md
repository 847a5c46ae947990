# Bug: spill file without checksum

A bit flip in a large transaction's spill file is committed on every node.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/transaction/spill_file.cc`.

The bug is open. It has no expected-failure test yet.
