# Bug: dropped constraint enforced in migration

Dropping a constraint during the Unicode migration leaves it in force, so `ON CONFLICT` omits rows.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/ddl/unicode_migration.cc`.

The bug is open. It has no expected-failure test yet.
