# Older disks, conflicts and copied nodes

## The problem

With four nodes a commit needs two disks and an election three votes, so the two quorums share one node.
A directed test stopped two standbys, committed 1,000 rows, killed the other two nodes, and replaced the
standby's directory with an earlier copy. The three standbys elected a primary without the rows. The
former primary aborted on seeing it, and after a restart truncated the rows as uncommitted, because it
knew its commit LSN only from the last flush of the row store. The cluster was `healthy`.

Peers detected an older disk from LSNs that they kept in memory, which lagging or restarted peers lack.
The simulator had only empty disks.

## Telling a current disk from a copy

| Option | Result |
|---|---|
| Peers save each other's LSNs | Does not help: the peers that remain are the ones that lagged. |
| Inode numbers or ctimes in the directory | A block-level snapshot keeps them. |
| Wait for all nodes after every restart | Safe, but a crash of two processes would stop failover. |
| A record outside the directory, on a disk | Rolled back with a whole machine's snapshot, and a write per commit. |
| **A mapped record in `/dev/shm`** | Chosen. Stores only. A reboot erases it, so a disk snapshot cannot bring back an old one. |

`/run` would need `RuntimeDirectoryPreserve` for the service and another path for other users, and
`PrivateTmp` empties `/tmp` at each restart. `/dev/shm` needs neither.

The witness is named `BootScopedState` in the code, and boot-scoped state in the manual.

## The rule for a node without a witness

The first design had a "proven" flag in each vote, and a candidate that needed a proven quorum or all
members. A candidate of version 1 would have ignored the flag during a rolling upgrade. The rule moved to
the voter instead: it grants a vote only for a log at least as new as every other voter's. Every voter
without a primary already broadcasts its log end in pre-votes, so no message changed.

Such a node must not acknowledge at once either, since it may have forgotten a later term. It uses the
recovery of an empty disk, whose wait of 1.2 s is skipped when all voters have replied. In the simulator,
four nodes commit within 700 ms of a power loss of all.

With the rule removed, random faults on four nodes still passed 30 seeds. Half of the disk faults now
first isolate the nodes that a commit does not need, and keep the primary down; those fail without it.

## Keeping commits

A sync of the commit LSN per commit would double the syncs, and a mapped file in the data directory can
block the heartbeat thread on a page under writeback. The witness has the exact LSN, and a file gets it
once a second. For the second that a reboot can lose, WAL from before the reboot counts as possibly
committed if a forced term replaces it.

Two versions of that rule were wrong, and the simulator found both. Comparing the forced term's epoch
with that of the node's last record missed two forced primaries in one epoch. Applying the rule to the
whole log of any recovering node made a conflict of uncommitted records that an empty node had just
received.

A durable conflict flag would let one wrongly forced node disable three healthy ones. The conflict is
therefore derived from each heartbeat, and those three elect a primary among themselves. The exception
is a former single node that starts from an old copy: it elects itself in the same term at the same LSN
as it once did, so no later comparison of term histories can show the difference. Forced terms had the
same flaw when a restored directory was used twice, and now have a random part.

A standby whose log ended inside one of the primary's records made the primary read from there, which
aborted it or looked like corruption. The sender now checks the start of each stream. Peers are still
trusted not to forge records or commit LSNs.

## Copied nodes

| Option | Result |
|---|---|
| Compare the source address | Wrong behind NAT and on hosts with several addresses. |
| Refuse a second connection for one id | Admits the copy while the original is down. |
| Refuse to start if the configured and logged addresses differ | Breaks port forwarding and other spellings, and trusts the copy. |
| **Connect to the member's address and compare incarnations** | Chosen. One more handshake per process, and version 1 answers it. |

## Details of the implementation

The empty file `seed.export/stamp` shows that 0.1.0, which deletes it, has not run since.

Nodes that all return to a snapshot use its next term again. A log of the primary's term is therefore a
conflict too if it is longer than the primary's, or if its last record differs.

A restored directory leads only once. It waits for a commit quorum of its peers, and up to 1.2 s for the rest;
if one of them has a later term, it recovers like an older copy.

A directory can be an older copy. So each node keeps a **witness** in `/dev/shm`: its term, its vote, and its
acknowledged and committed LSNs. The witness survives the process, but not a reboot.

| At startup | The node |
|---|---|
| The directory has all that the witness states | Votes normally. |
| It has less, or less than a peer remembers | Recovers like an empty one. |
| There is no witness | Votes only after it has heard from every other voter, and for a log at least as new as theirs. Once it has caught up with a primary and is a `standby`, it votes normally. |
