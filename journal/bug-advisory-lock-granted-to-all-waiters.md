# Bug: advisory lock granted to all waiters

When a primary steps down, all waiters for an exclusive advisory lock obtain it.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/transaction/lock/advisory_locks.cc`.

The bug is open. It has no expected-failure test yet.
