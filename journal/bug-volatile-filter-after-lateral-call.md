# Bug: volatile filter after lateral call

A query that advances or drops slots in a lateral call does so for all slots if its filter is volatile.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/planner/conditions.cc`.

The bug is open. The case `volatile-filter-after-lateral-call` in `tests/known_issues` shows it.
