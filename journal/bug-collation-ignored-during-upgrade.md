# Bug: collation ignored during upgrade

`COLLATE "C"` has no effect if it is declared during an upgrade from 0.1.0.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/catalog/change.cc`, `src/sql/binder/collation.cc`.

The bug is open. It has no expected-failure test yet.
