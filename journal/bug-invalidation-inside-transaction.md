# Bug: invalidation inside transaction

Invalidation, termination or shutdown can cut a slow consumer off inside a large transaction. An invalidated
slot then holds its WAL for 30 s.

Listed by a review (a model) of the project's manual, journal and earlier work. The suspected cause is in
`src/node/slot_requests.cc`.

The bug is open. It has no expected-failure test yet.
