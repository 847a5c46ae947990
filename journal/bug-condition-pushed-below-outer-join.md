# Bug: condition pushed below outer join

A condition that the planner derives for an outer join can select wrong rows, also in `DELETE`.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/planner/pushdown.cc`.

The bug is open. The case `condition-pushed-below-outer-join` in `tests/known_issues` shows it.
