# Bug: one node invalidates cluster slots

Found by a reader of the manual and the journal (a model). Cluster slots were invalidated everywhere if a large
transaction filled one standby's disk, or if only the primary lacked a segment. Both were reproduced.

Cause: the primary knew nothing of its standbys' disks. It admitted a transaction by its own free space, and
took its own oldest WAL for the cluster's.

Fix: each acknowledgment carries the standby's oldest LSN and usable space. A primary that lacks a slot's WAL
hands over and reseeds if a standby has that WAL; until then its readers get 57P03. While a slot exists, a
commit of 16 MiB or more gets 53100 before it takes a reachable standby to 1.5 times its reserve. Smaller ones
are exempt, because a slot is invalidated only from a lag of 32 MiB, and one full standby must not fail orders.

An independent tester of that fix (a model) found that a local slot sufficed for the 53100, so the check now needs
a valid cluster slot. That tester also had two standbys without the segment seed each other, after which they
invalidated the slot. Such a standby now refuses to send a seed. The WAL of a refused commit, at least 16 MiB,
still counts toward a slot's lag.

Rejected: handing over without asking the standbys. If every node lacked the segment, each would reseed in turn.

Tests: `test_slot_survives_a_segment_that_only_the_primary_lacks` in `tests/integration/test_slot_recovery.py`,
and `test_large_transaction_does_not_fill_a_standby_that_retains_a_slot` in `test_slot_resources.py`.

Cost: two more fields in each acknowledgment of version 3, and the smallest disk now limits a large transaction.
A standby whose disk fills with the backlog of a slot still invalidates it, which is the documented protection.

A further tester (a model) showed that a primary invalidated the slot at once if the only node with its WAL had not
started yet. Nodes that lack the WAL now wait up to 30 s for members that are unreachable or have not reported.
Meanwhile a standby answers queries, because `cluster up --node` would otherwise wait out that time, and readers of
the slot get 57P03. The wait is bounded because a slot shown as valid must become readable. Test:
`test_slot_waits_for_the_only_node_with_its_segment`.

The WAL of two refused commits could invalidate a slot. With the [disk ledger](disk-ledger.md), a rich commit is checked by
the size of its spill before its first chunk (`test_refused_transactions_invalidate_no_slot`).

`test_slot_waits_over_30_seconds_for_the_node_with_its_segment` in
`tests/known_issues/test_open_recovery_bugs.py` shows the invalidation after the bounded wait, by advancing the
nodes' clocks.
