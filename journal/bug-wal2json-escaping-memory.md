# Bug: wal2json escaping memory

wal2json exceeds `memory_budget` when escaping values.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/server/logical/decoding_memory.cc`, `src/decoding/wal2json.cc`.

The bug is open. It has no expected-failure test yet.
