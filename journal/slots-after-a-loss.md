# Slots after a loss of history or of files

The rejected options were compared on paper, not built.

## A forced primary

It reuses the LSNs of lost commits, so a consumer that had passed them skipped new commits on a valid slot.

| Signal | Result |
|---|---|
| An invalidation record after the term-start record | A crash between the two leaves a successor that knows nothing. |
| A flag in the term-start record | A new format, which a cluster with 0.1.0 members cannot log. The record can also be lost with the forced node. |
| The term jumps to the next multiple of 10^9 | Chosen. It is saved with the vote, and each later term inherits it. |

The local slots' file stores its epoch, because redo can replay the jump and a seed can skip it. A comparison
of LSNs cannot replace that field: a reseeded node's slots have LSNs from another history.

Every slot is invalidated, also one whose confirmed position precedes the loss. Its consumer may have received
more than it confirmed, and the confirmations may be among the lost records.

## A missing segment

Invalidating a cluster slot because one standby lacks a file would break a consumer that works. Always
reseeding fails when an operator has deleted old WAL on every node: all standbys would reseed, without end, and
no commit would have a quorum. So a primary invalidates, and a standby reseeds once if the primary has not.

## A corrupt `local_slots`

| Option | Result |
|---|---|
| Start without the slots (0.1.0) | A consumer that creates a missing slot silently skips changes. |
| Refuse to start | A consumer's file costs the cluster a member. Kept for when both files are lost. |
| Two full copies | Doubles the syncs of each advance. |
| A second file with only the names | Chosen. It changes only with a creation or a drop. |
