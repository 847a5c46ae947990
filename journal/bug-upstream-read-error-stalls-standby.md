# Bug: upstream read error stalls standby

A standby stalls, and still passes `/replica`, while its upstream has a persistent read error.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It has no expected-failure test yet.
