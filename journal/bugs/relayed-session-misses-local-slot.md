# Bug: relayed session misses local slot

**Found by** an independent tester of the session fixes (a model), with a history checker.

**Symptom.** After a switchover, a direct session of the former primary got 42704 at its first use of that node's
local slot.

**Cause.** The session runs on the new primary, which does not know the slot.

**Fix.** Before a slot function reports a missing slot, the primary sends its name to the relay and waits. A node
that has a local slot of that name ends the session with 57P01. Ending every such session would have broken a drop
that expects 42704, and a list in the resumption would miss later slots.

**Test.** `test_relayed_session_is_not_told_that_its_local_slot_is_missing` in
`tests/integration/test_former_primaries.py`.

**Cost.** One more message on links of version 3. `pg_replication_slots` still shows such a session the primary's
slots.
