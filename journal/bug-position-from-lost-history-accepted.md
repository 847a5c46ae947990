# Bug: position from lost history accepted

A consumer whose position belongs to lost WAL skips commits on a local slot, or once the new WAL is longer. In a
mixed cluster, `force-primary` of 0.1.0 does not invalidate upgraded nodes' slots.

Listed by a review (a model) of the project's manual, journal and earlier work. The suspected cause is in
`src/server/logical/slot_reader.cc`.

The bug is open. It has no expected-failure test yet.
