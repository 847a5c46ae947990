# Bug: input values stored wrongly

Wrong values are stored for a time zone abbreviation, for CSV input with an empty header line, and for the
default of an `interval day` column.

Found on the release build of 0.2.0 by an independent tester (a model).

The bug is open. The case `input-values-stored-wrongly` in `tests/known_issues` shows it.
