# Bug: backup not durable

A backup cannot be restored if the power fails soon after `backup create` succeeds.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/wal/wal.cc`, `src/cli/backup_commands.cc`.

The bug is open. It has no expected-failure test yet.
