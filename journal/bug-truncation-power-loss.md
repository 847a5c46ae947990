# Bug: truncation power loss

A node reports corrupt WAL if the power fails while it truncates its log.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/wal/segment.cc`.

The bug is open. It has no expected-failure test yet.
