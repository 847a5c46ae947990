# Bug: removed node file returns

A removed node's file can reappear if the power fails after `remove-node`.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/cli/membership_commands.cc`.

The bug is open. It has no expected-failure test yet.
