# Bug: a row is in neither the snapshot nor the stream

Found on the release build of 0.2.0 by an independent tester of the slots (a model). A table was published
while the first slot waited for a large lean commit. An open writer's earlier row was then missing from both
the slot's snapshot and its stream.

Cause: writers learned of a creation at its create record, but such a slot starts at the on record.

Fix: the on record is announced too. From cluster version 3, the decoder also compares the slot's start with
the first write. No cost.

Test: `test_first_slot_gets_the_rows_of_a_table_published_during_its_activation` in
`tests/integration/test_publication_changes.py`.
