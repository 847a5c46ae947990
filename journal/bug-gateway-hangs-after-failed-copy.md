# Bug: gateway hangs after failed copy

If the node crashes during the next query after a failed `COPY`, a gateway session hangs.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/query_processor.cc`.

The bug is open. It has no expected-failure test yet.
