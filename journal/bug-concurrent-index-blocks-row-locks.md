# Bug: concurrent index blocks row locks

During `CREATE INDEX CONCURRENTLY`, `SKIP LOCKED` skips unlocked rows and `NOWAIT` fails.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/transaction/transaction_ddl.cc`.

The bug is open. It has no expected-failure test yet.
