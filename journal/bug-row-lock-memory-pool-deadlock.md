# Bug: row lock memory pool deadlock

Sessions that wait for each other's row locks and row memory hang for 60 s.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/session/request_memory.h`, `src/runtime/memory_pool.cc`.

The bug is open. It has no expected-failure test yet.
