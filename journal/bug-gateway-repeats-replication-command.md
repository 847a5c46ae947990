# Bug: gateway repeats replication command

A gateway can send the first replication command twice, so a successful creation reports 42710, or a drop
removes a newer slot.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/session/session.cc`, `src/server/logical/replication_command.cc`.

The bug is open. It has no expected-failure test yet.
