# Bug: drop identity drops other sequences

`DROP IDENTITY` also removes any other sequence that the column owns.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/ddl/table_identity.cc`.

The bug is open. The case `drop-identity-drops-other-sequences` in `tests/known_issues` shows it.
