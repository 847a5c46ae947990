# Bug: migration changes c collation

On `COLLATE "C"` columns from 0.1.0, `lower`, `ILIKE` and regular expressions give other results after the
Unicode migration.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It has no expected-failure test yet.
