# Bug: default null blocks alter column

Some `ALTER COLUMN` commands are wrongly refused on a column with `DEFAULT NULL`.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/ddl/table_columns.cc`.

The bug is open. It has no expected-failure test yet.
