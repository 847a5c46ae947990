# Bug: moved session advances other local slot

A session that moves after advancing a local slot goes on to advance the other node's slot.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/logical/slot_reader.cc`.

The bug is open. It has no expected-failure test yet.
