# Bug: isolated node keeps consumers

Consumers of a partitioned node still get keepalives, and so do not fail over.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/node/slot_requests.cc`, `src/server/logical/wal_sender.cc`.

The bug is open. It has no expected-failure test yet.
