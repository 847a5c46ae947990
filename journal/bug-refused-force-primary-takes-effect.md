# Bug: refused force primary takes effect

A refused `force-primary` is applied when the node next starts, which invalidates all slots.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/cli/force_commands.cc`, `src/node/node.cc`.

The bug is open. It has no expected-failure test yet.
