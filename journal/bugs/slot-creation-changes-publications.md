# Bug: a slot's creation changes the publications of older slots

Found by a reader of the manual and the journal (a model). An independent tester of the connectors (a model)
reproduced it with a subscriber. After `INSERT; ALTER PUBLICATION ... DROP TABLE`, the creation of any slot
made all slots omit the open writer's row. Local slots always did.

Cause: a commit either recorded the publications of its writes, for all cluster slots, or for none.

Fix, ported from the [withdrawn work](../withdrawn-work.md): the commit always records them, with the LSN of its
first write, and each slot stores its start. [The design](../publications-of-open-writes.md) has the rule. No
slot now omits a row that PostgreSQL sends. An older slot can still get a row that PostgreSQL omits, because a
subscriber's table copy needs it.

Test: `test_slot_creation_takes_no_row_from_an_older_slot` in `tests/integration/test_publication_changes.py`.
Cost: a new entry type in cluster version 3. The old rule applies until an upgrade is complete.

`test_open_upgrade_bugs.py` in `tests/known_issues` shows the loss during an upgrade.

Since cluster version 4 an older slot gets no such row, and the test is
`test_slot_creation_does_not_change_an_older_slot`: [Only what a publication publishes](../published-values.md).
