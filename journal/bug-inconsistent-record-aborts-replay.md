# Bug: inconsistent record aborts replay

A valid WAL record that conflicts with the stored state crashes every node that replays it.

Listed by a review (a model) of the project's manual, journal and earlier work. The suspected cause is in
`src/storage/store.cc`.

The bug is open. It has no expected-failure test yet.
