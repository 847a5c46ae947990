# Bug: forced second primary

`force-primary` on a fully partitioned node yields two primaries.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It has no expected-failure test yet.
