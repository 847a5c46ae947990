# Bug: backup hangs on full volume

`backup create` never returns if its volume fills up.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/wal/wal.cc`, `src/replication/reseed.cc`, `src/cli/backup_commands.cc`.

The bug is open. It has no expected-failure test yet.
