# Bug: restart leaks dropped table

Restarting after `DROP TABLE` can leave the table's disk space allocated.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/storage/range_reclaimer.cc`.

The bug is open. It has no expected-failure test yet.
