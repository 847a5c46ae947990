# Bug: foreign key misses visible parent

A foreign key can reject a row whose parent is already visible on a standby.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/transaction/transaction_references.cc`.

The bug is open. It has no expected-failure test yet.
