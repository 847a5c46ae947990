# Bug: local slot drop on full disk

Dropping a local slot fails on a full disk, so its WAL stays.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/node/local_slot_file.cc`, `src/slot/state_machine.cc`, `src/node/checkpointer.cc`.

The bug is open. It has no expected-failure test yet.
