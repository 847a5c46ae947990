# Bug: one node invalidates cluster slots

Cluster slots are invalidated everywhere if a large transaction fills one standby's disk, or if only the primary
lacks a segment.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. It has no expected-failure test yet.
