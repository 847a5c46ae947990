# Bug: interval index after upgrade

An index from 0.1.0 on a cast to `interval second` returns wrong rows and does not enforce uniqueness.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/types/typmod.cc`, `src/sql/ddl/unicode_conflicts.cc`.

The bug is open. It has no expected-failure test yet.
