# Bug: slot invalidation stalls commits

Commits stall for 6-15 s while 3,000 slots are invalidated.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/node/slot_service.cc`, `src/node/slot_event_log.cc`.

The bug is open. It has no expected-failure test yet.
