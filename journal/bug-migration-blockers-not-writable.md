# Bug: migration blockers not writable

`UPDATE` and `DELETE` can fail on the rows that block the Unicode migration.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/executor/index_evaluator.cc`, `src/sql/ddl/unicode_conflicts.cc`.

The bug is open. It has no expected-failure test yet.
