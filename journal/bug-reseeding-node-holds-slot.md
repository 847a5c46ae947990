# Bug: reseeding node holds slot

A slot stays acquired by an ended session while that session's node reseeds.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/slot/state_machine.cc`, `src/node/slot_service.cc`.

The bug is open. It has no expected-failure test yet.
