# Bug: catalog history memory

DDL while a slot lags accumulates catalog versions, which a restart does not free.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/catalog/history.cc`, `src/transaction/apply/applier.cc`.

The bug is open. It has no expected-failure test yet.
