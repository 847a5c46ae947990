# Bug: late return to lean mode

After a failed slot creation, the return to lean WAL can take more than two checkpoints.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It has no expected-failure test yet.
