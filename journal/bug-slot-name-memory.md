# Bug: slot name memory

Oversized slot names are held and logged in full.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/node/slot_requests.cc`.

The bug is open. It has no expected-failure test yet.
