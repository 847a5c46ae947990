# Bug: csv copy drops last row

`COPY FROM` in CSV format ignores a final row that consists of `\.`.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It has no expected-failure test yet.
