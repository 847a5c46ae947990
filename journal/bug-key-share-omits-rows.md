# Bug: key share omits rows

`FOR KEY SHARE` misses a row after a concurrent change of its key.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/transaction/transaction_locks.cc`.

The bug is open. It has no expected-failure test yet.
