# Bug: binder ignores interrupts

Any role can occupy a thread indefinitely with a 2 KB statement, because binding cannot be cancelled.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/binder/window_binder.cc`, `src/sql/binder/function_binder.cc`, `src/sql/engine/engine.cc`.

The bug is open. It has no expected-failure test yet.
