# Bug: moved statement skips column check

After a session moves, `FETCH` or `EXECUTE` can return other column types than it described, which clients
misread.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/session/statement_registry.cc`.

The bug is open. It has no expected-failure test yet.
