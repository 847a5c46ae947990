# Bug: a timed-out creation takes effect

Found by a reader of the manual and the journal (a model). A creation that got 08007 could still leave a slot,
which held WAL and rich mode for good.

Cause: the release that follows an error removes only an unfinished slot, and the persist command before it
could still be applied.

Fix: after an unknown outcome the node queues a drop of exactly that slot. It has no effect if a session has
acquired the slot meanwhile, because that consumer has seen the creation succeed.

Test: `test_creation_with_an_unknown_outcome_is_undone_unless_used` in
`tests/integration/test_late_slot_commands.py`.

What remains: if the node restarts before its drop is logged, the slot stays. No further phase can close that
gap, because the last record of any protocol can commit while its acknowledgement is lost. The client has then
had 08007 or a closed connection, as after a crash of PostgreSQL. Cost: cluster version 3.

An independent tester of histories (a model) also saw six slots remain after a gateway's 08007 during a pause of
the primary, without a restart. `test_creation_whose_gateway_has_lost_its_link_leaves_no_slot` shows that with a
cut link, and `test_unacknowledged_creation_leaves_no_slot_after_a_restart` the restart.
