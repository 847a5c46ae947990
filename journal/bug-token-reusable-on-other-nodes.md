# Bug: token reusable on other nodes

A used token, or that of a terminated session, remains valid on other nodes.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It has no expected-failure test yet.
