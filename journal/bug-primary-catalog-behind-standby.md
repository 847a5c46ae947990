# Bug: primary catalog behind standby

The primary's catalog and `pg_current_wal_lsn()` can be older than what a standby has shown.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/transaction/transaction.cc`.

The bug is open. It has no expected-failure test yet.
