# Bug: deleted table file not repaired

A running standby once failed to repair a deleted table file in a test.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It has no expected-failure test yet.
