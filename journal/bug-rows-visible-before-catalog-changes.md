# Bug: rows visible before catalog changes

A commit's rows can be visible before its DDL, even a `REVOKE`.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/transaction/transaction.cc`.

The bug is open. It has no expected-failure test yet.
