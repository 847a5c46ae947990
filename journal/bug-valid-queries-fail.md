# Bug: valid queries fail

Errors are raised for `1/b = 1 OR true`, conditions on unused rows or joins, rare zone abbreviations, dates
beyond 294276 used with timestamps, and some view definitions after a rename. Infinite `numeric` and empty
`int2vector` have incompatible binary output.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. The case `valid-queries-fail` in `tests/known_issues` shows it.
