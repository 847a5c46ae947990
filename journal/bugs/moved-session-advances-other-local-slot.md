# Bug: moved session advances other local slot

**Found by** an independent tester of the slots (a model); an independent tester that checked recorded histories (a
model) found the copy.

**Symptom.** A session that had only advanced, copied or dropped a local slot moved, and then used another node's
slot of the same name, whose consumer lost changes.

**Cause.** Only creation and the change functions pinned the session.

**Fix.** Advancing, copying and dropping pin it too, and tell the relay first. A session that a former primary
relays ends with 57P01 when it uses a local slot, because its client means the node that it is connected to.
`test_relayed_session_does_not_use_the_local_slot_of_another_node` shows that part. A gateway's session that has
used no local slot still moves: like a new one, it addresses whichever node is the primary.

**Test.** `test_session_that_has_used_a_local_slot_ends` in `tests/integration/test_link_failures.py`.
