# Bug: binder memory

Binding defaults, `GROUP BY` keys or padded constants exceeds `memory_budget`.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/binder/modify_binder.cc`.

The bug is open. It has no expected-failure test yet.
