# Bug: retry stays on former primary

Retrying with `ROLLBACK; BEGIN` keeps a direct session on the former primary.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/query_processor.cc`.

The bug is open. It has no expected-failure test yet.
