# Bug: repeated call consumes changes

Called twice with equal arguments in a select list, `pg_logical_slot_get_changes` discards changes.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/binder/function_binder.cc`.

The bug is open. The case `repeated-call-consumes-changes` in `tests/known_issues` shows it.
