# Bug: the catalog history exceeds the memory budget

Found on the release build of 0.2.0 by independent testers of the slots and of transactions (models). Behind a
lagging slot, each DDL commit kept a catalog in memory on every node, and a restart loaded them all again.

Fix: `catalog::History` keeps the oldest catalog and the latest eight, and rebuilds others from the stored
changes. A decoder holds its last one, so each step applies one commit. The checkpointer rebuilds a new oldest
catalog itself, because commits would wait for the applier.

An independent tester of that fix (a model) showed a regression: each rebuilt catalog had its own copy of the
tables, so 24 lagging consumers of 3,000 tables raised the peak from 155 to 476 MiB. A rebuild now takes equal
tables from the next catalog in memory, and the same case reaches 166 MiB.

Tests: `test_schema_history_of_a_lagging_slot_is_not_kept_in_memory` and
`test_lagging_consumers_share_the_tables_of_their_catalogs` in `tests/integration/test_slot_resources.py`.

Cost: 8 bytes per DDL commit remain in memory. A consumer that starts far behind the newest and far ahead of
the oldest catalog first applies the changes in between. That was not timed.
