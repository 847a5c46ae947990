# Bug: restart lsn passes delivered transaction

With shared decoding, `restart_lsn` can be ahead of the last transaction that the consumer received.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/logical/wal_sender.cc`.

The bug is open. It has no expected-failure test yet.
