# Bug: committed transaction reported cancelled

A multi-statement query can report 57014 for a `COMMIT` that took effect.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/query_processor.cc`.

The bug is open. It has no expected-failure test yet.
