# Bug: a request advances the slot of the wrong scope

Found by an independent tester of the slots (a model). A request consumed from a local slot, selected the cluster
scope, and advanced the cluster slot of the same name. The local slot skipped its unread transactions instead.

Cause: a session keeps its unfinished consumptions by name alone. A copy of the other slot took their positions too.

Fix: the second use gets 55006, and a copy compares the scope. Cost: such a request has to be split.

Test: `test_request_does_not_mix_up_two_slots_of_one_name` in `tests/integration/test_slots.py`.

The tester also noted that a repeated drop removed the other slot: if only one slot has the name, a session uses it
whatever its `logical_slot_scope`. Programs for 0.2.0 can rely on that rule. So the node now remembers a name that it
has found ambiguous, and for that name the session's scope decides until both slots are gone
(`test_repeated_drop_keeps_the_slot_of_the_other_scope` in `tests/integration/test_slot_ambiguity.py`).

The first version learned such a name when a session used it, and kept it in memory. The other slot was still removed
after a crash, or, as an independent tester (a model) found, if the first drop ran on another node. The name is now
recorded at the second creation, and stored in `local_slots`.
Cost: cluster version 3; until then, a restart forgets them.

Another independent tester (a model) found that a node recorded nothing if it never replayed that creation, because
the slot came with a seed or predated the upgrade. `restore_local_slots` now compares both scopes
(`test_repeated_drop_keeps_a_cluster_slot_that_came_with_a_seed`).
