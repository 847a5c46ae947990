# Bug: restored backup never starts

Once a database has removed a WAL segment, a cluster restored from its backup never starts. Nor does a forced or
restarted primary that has to seed its quorum.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/replication/replicator.cc`, `src/consensus/primary.cc`.

The bug is open. It has no expected-failure test yet.
