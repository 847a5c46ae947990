# Bug: catalog read without lease

After its lease expires, a primary still serves its stale catalog.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/session/portal.cc`, `src/sql/engine/engine.cc`.

The bug is open. It has no expected-failure test yet.
