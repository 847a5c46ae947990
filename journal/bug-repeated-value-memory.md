# Bug: repeated value memory

A row with many copies of a large value exceeds `memory_budget`.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/transaction/transaction_rows.cc`, `src/server/session/request_memory.cc`, `src/sql/executor/evaluator.cc`.

The bug is open. It has no expected-failure test yet.
