# Bug: wal2json warning memory

Warnings from wal2json accumulate when a slot is read through SQL.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/logical/change_functions.cc`.

The bug is open. It has no expected-failure test yet.
