# Bug: window array agg memory

`array_agg(...) OVER (...)` exceeds `memory_budget`.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/executor/window.cc`.

The bug is open. It has no expected-failure test yet.
