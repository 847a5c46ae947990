# Bug: a table copy from a local slot loses an open writer's row

Found by an independent tester of the connectors (a model). A subscription had a cluster slot, and copied a newly
published table with a local slot. The row of a writer that was open meanwhile was in neither copy nor stream.

Cause: the primary's writers learned only of the creation of cluster slots, so the commit did not
[record a later slot](publications-of-open-writes.md).

Fix: `CREATE_REPLICATION_SLOT` announces a local slot to the primary before it takes the snapshot. The SQL
function has no snapshot to copy from. A standby that cannot reach the primary within 5 s continues without the
announcement, because local slots need no quorum; the row can then still be missing.

Test: `test_cluster_slot_has_the_row_that_a_local_snapshot_lacks` in
`tests/integration/test_publication_changes.py`. Cost: a record and a round trip per such creation on a standby.

`test_slots_behind_a_partition` in `tests/known_issues` shows the loss behind a partition.
