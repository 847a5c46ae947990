# Bug: timed out drop removes newer slot

After a partition heals, a drop that had timed out can remove a new slot with the same name.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/slot/state_machine.cc`, `src/slot/slot_set.cc`.

The bug is open. It has no expected-failure test yet.
