# Bug: migration changes row filter

A row filter can match other rows after the Unicode migration, so subscribers diverge.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/ddl/unicode_migration.cc`.

The bug is open. It has no expected-failure test yet.
