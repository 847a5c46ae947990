# Bug: witness misses snapshot rollback

A node resumed from a memory snapshot, or whose disk was rolled back over a run of 0.1.0, can elect a primary
that lacks acknowledged commits.

Listed by a review (a model) of the project's manual, journal and earlier work. The suspected cause is in
`src/replication/witness_file.cc`.

The bug is open. It has no expected-failure test yet.
