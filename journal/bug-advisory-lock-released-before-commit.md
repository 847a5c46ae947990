# Bug: advisory lock released before commit

Terminating a committing session frees its advisory locks before others can see the commit.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/transaction/transaction.cc`.

The bug is open. It has no expected-failure test yet.
