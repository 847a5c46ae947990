# Bug: backup finds missing table file

A node does not repair a missing table file that a backup detects.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/storage/rocksdb_adapter.cc`.

The bug is open. It has no expected-failure test yet.
