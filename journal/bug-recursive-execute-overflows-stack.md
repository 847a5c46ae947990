# Bug: recursive execute overflows stack

Mutually recursive `EXECUTE` statements crash the node.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/utility/prepared_statements.cc`, `src/server/session/portal.cc`.

The bug is open. It has no expected-failure test yet.
