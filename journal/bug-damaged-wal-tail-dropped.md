# Bug: damaged wal tail dropped

After a power loss, corrupt WAL that was synced in the final 100 ms can be discarded without an error.

Listed by a review (a model) of the project's manual, journal and earlier work. The suspected cause is in
`src/wal/segment.cc`, `src/wal/sync_marker.cc`.

The bug is open. It has no expected-failure test yet.
