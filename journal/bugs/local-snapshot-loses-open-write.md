# Bug: a table copy from a local slot loses an open writer's row

Found by an independent tester of the connectors (a model). A subscription had a cluster slot, and copied a newly
published table with a local slot. The row of a writer that was open meanwhile was in neither copy nor stream.

Cause: the primary's writers learned only of the creation of cluster slots, so the commit did not
[record a later slot](../publications-of-open-writes.md).

Fix: `CREATE_REPLICATION_SLOT` announces a local slot to the primary before it takes the snapshot. The SQL
function has no snapshot to copy from. At first, a standby that could not reach the primary within 5 s continued
without the announcement, so the row could still be missing. It now answers 40001 if a valid cluster slot uses
`pgoutput`, the only plugin that reads publications.

Tests: `test_cluster_slot_has_the_row_that_a_local_snapshot_lacks` and
`test_local_snapshot_beside_a_cluster_subscriber_needs_the_primary` in
`tests/integration/test_publication_changes.py`.

Cost: a record and a round trip per such creation on a standby. Beside such a cluster slot, a standby without a
primary creates a local slot only without a snapshot.

Since cluster version 4 the snapshot waits for the writer instead, and the first test is
`test_snapshot_has_the_row_that_an_older_slot_omits`: [Only what a publication publishes](../published-values.md).
