# Bug: divergence within term undetected

If two logs diverge within a term and end alike, or that end is no longer retained, the standby keeps other rows
than the primary.

Listed by a review (a model) of the project's manual, journal and earlier work. The suspected cause is in
`src/replication/wal_stream.cc`.

The bug is open. It has no expected-failure test yet.
