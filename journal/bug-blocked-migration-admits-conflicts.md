# Bug: blocked migration admits conflicts

While conflicts block the Unicode migration, more can be inserted.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/ddl/unicode_migration.cc`.

The bug is open. It has no expected-failure test yet.
