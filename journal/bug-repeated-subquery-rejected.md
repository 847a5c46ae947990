# Bug: repeated subquery rejected

Repeating a subquery in `GROUP BY` or `ORDER BY` can fail a valid query.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/binder/expression.cc`.

The bug is open. The case `repeated-subquery-rejected` in `tests/known_issues` shows it.
