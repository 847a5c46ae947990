# Bug: replayed ddl fails standby query

A query on a standby can get 0A000 while DDL is replayed.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/engine/engine.cc`.

The bug is open. It has no expected-failure test yet.
