# Bug: join reordering consumes changes

In a reordered join, `pg_logical_slot_get_changes` can discard changes.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/planner/join_planner.cc`.

The bug is open. It has no expected-failure test yet.
