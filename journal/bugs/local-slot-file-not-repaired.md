# Bug: a corrupt file of the local slots is not repaired

Found by an independent tester of histories (a model), in a run of random faults. One of `local_slots` and
`local_slot_names` stayed corrupt, so a fault in the other one, any time later, prevented the start.

Cause: the files were written only when a slot changed, and the second was not read while the first was intact.

Fix: the node reads both at its start, and writes them again if one is corrupt or missing. Cost: one more read.

Test: `test_corrupt_file_of_local_slots_is_repaired_from_the_other` in `tests/integration/test_slot_recovery.py`.
