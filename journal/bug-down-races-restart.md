# Bug: down races restart

Concurrent `cluster down` and `cluster restart` interfere with each other.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/cli/membership_commands.cc`.

The bug is open. It has no expected-failure test yet.
