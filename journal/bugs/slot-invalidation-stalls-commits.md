# Bug: invalidating many slots stalls commits

Found on the release build of 0.2.0 by an independent tester of the slots (a model). With 3,000 slots, commits
stopped for 5.9 s.

Cause: replay rebuilt the set of all logged invalidations for each record. It also searched for a valid slot
from the first name on, past all that were already invalid.

Fix: replay logs only the record's slot, and that search runs backwards. No cost.

Test: `test_mass_invalidation_takes_linear_time` in `tests/integration/test_slot_resources.py`.
