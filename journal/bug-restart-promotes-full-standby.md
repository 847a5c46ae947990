# Bug: restart promotes full standby

`cluster restart` can choose a primary with a full disk; writes then fail although health checks pass.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/cli/membership_commands.cc`, `src/consensus/primary.cc`, `src/server/http/http_server.cc`.

The bug is open. It has no expected-failure test yet.
