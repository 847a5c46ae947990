# Bug: unexplained test failures

One failure of `test_corrupt_source_yields_no_backup` and two of the stream checker are unexplained.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It has no expected-failure test yet.
