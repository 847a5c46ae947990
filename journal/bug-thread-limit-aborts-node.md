# Bug: thread limit aborts node

If no thread can be created, a query or the replay of `TRUNCATE` crashes the node.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/runtime/scheduler.cc`, `src/runtime/worker.cc`, `src/storage/range_reclaimer.cc`,
`src/transaction/spill_directory.cc`, `src/runtime/abandonable_thread.cc`.

The bug is open. It has no expected-failure test yet.
