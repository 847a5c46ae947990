# Bug: one node invalidates cluster slots

Cluster slots are invalidated everywhere if a large transaction fills one standby's disk, or if only the primary
lacks a segment.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. `test_slot_survives_a_segment_that_only_the_primary_lacks` in `tests/known_issues` shows the
missing segment. The full standby has no test.
