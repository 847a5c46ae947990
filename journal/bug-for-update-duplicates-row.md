# Bug: for update duplicates row

Beside a concurrent writer, `FOR UPDATE` can return a duplicate row.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/transaction/transaction_locks.cc`.

The bug is open. It has no expected-failure test yet.
