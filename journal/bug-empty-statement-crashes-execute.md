# Bug: empty statement crashes execute

`EXECUTE` crashes the node if the prepared statement is empty.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/utility/prepared_statements.cc`, `src/server/session/portal.cc`.

The bug is open. It has no expected-failure test yet.
