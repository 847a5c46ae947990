# Bug: the catalog history exceeds the memory budget

Found on the release build of 0.2.0 by independent testers of the slots and of transactions (models). Behind a
lagging slot, each DDL commit kept a catalog in memory on every node, and a restart loaded them all again.

Fix: `catalog::History` keeps the oldest catalog and the latest eight, and rebuilds others from the stored
changes. A decoder holds its last one, so each step applies one commit. The checkpointer rebuilds a new oldest
catalog itself, because commits would wait for the applier.

Test: `test_schema_history_of_a_lagging_slot_is_not_kept_in_memory` in
`tests/integration/test_slot_resources.py`.

Cost: 8 bytes per DDL commit remain in memory. A consumer that starts far behind the newest and far ahead of
the oldest catalog first applies the changes in between. That was not timed.
