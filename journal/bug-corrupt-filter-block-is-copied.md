# Bug: corrupt filter block is copied

A corrupt RocksDB filter block yields a backup that cannot start, or an endless reseed.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/storage/verification.cc`, `src/replication/receiver.cc`.

The bug is open. It has no expected-failure test yet.
