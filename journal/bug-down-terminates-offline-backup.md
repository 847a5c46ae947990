# Bug: down terminates offline backup

`cluster down` also kills a running offline backup.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/cli/node_process.cc`.

The bug is open. It has no expected-failure test yet.
