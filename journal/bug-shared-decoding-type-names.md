# Bug: shared decoding type names

Streams of different roles can receive each other's type names.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/logical/wal_sender.cc`.

The bug is open. It has no expected-failure test yet.
