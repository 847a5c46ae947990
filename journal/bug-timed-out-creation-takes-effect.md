# Bug: timed out creation takes effect

A slot whose creation timed out with 08007 can appear later, and retains WAL and rich mode until it is dropped.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It has no expected-failure test yet.
