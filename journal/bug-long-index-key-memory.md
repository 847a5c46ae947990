# Bug: long index key memory

Indexes with long duplicate keys exceed `memory_budget`, even after a restart.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/storage/rocksdb_adapter.cc`.

The bug is open. It has no expected-failure test yet.
