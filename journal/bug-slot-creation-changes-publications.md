# Bug: slot creation changes publications

Creating a slot after a publication change, while a writer is open, makes older slots lose or gain that writer's
rows. Local slots need no creation for this.

Listed by a review (a model) of the project's manual, journal and earlier work. The suspected cause is in
`src/decoding/decoder.cc`.

The bug is open. It has no expected-failure test yet.
