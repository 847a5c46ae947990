# Bug: create view races drop table

Concurrent `CREATE VIEW` and `DROP TABLE` can crash the primary.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/ddl/view.cc`, `src/sql/access/privileges.cc`.

The bug is open. It has no expected-failure test yet.
