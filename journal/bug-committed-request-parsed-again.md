# Bug: committed request parsed again

A committed request can report an error, because its recovery parses it again.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/query_processor.cc`.

The bug is open. It has no expected-failure test yet.
