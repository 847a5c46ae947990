# Bug: volatile lateral subquery runs once

`nextval` or `gen_random_uuid` in a lateral subquery can give every row the same value.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/planner/rewriter.cc`, `src/sql/planner/join_planner.cc`.

The bug is open. The case `volatile-lateral-subquery-runs-once` in `tests/known_issues` shows it.
