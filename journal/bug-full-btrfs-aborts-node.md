# Bug: full btrfs aborts node

On a full Btrfs volume, a new election term crashes the node.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/replication/vote_file.cc`.

The bug is open. It has no expected-failure test yet.
