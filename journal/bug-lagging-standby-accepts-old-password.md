# Bug: lagging standby accepts old password

An old password still gives access to the primary through a relay link to a lagging standby.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It has no expected-failure test yet.
