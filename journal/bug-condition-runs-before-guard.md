# Bug: condition runs before guard

A condition can raise an error on rows that an earlier condition excludes.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/planner/pushdown.cc`, `src/sql/planner/join_planner.cc`.

The bug is open. The case `condition-runs-before-guard` in `tests/known_issues` shows it.
