# Bug: array error leaks hidden rows

Errors from `ARRAY[...]` disclose rows that a view filters out.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/planner/infallible.cc`, `src/types/value.cc`.

The bug is open. It has no expected-failure test yet.
