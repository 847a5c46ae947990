# Bug: correlated subquery consumes changes

In a correlated subquery, `pg_logical_slot_get_changes` can discard changes.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/executor/sources.cc`, `src/server/session/deferred_advances.cc`.

The bug is open. The case `correlated-subquery-consumes-changes` in `tests/known_issues` shows it.
