# Membership changes with asymmetric quorums

## Problem

Raft may change one voter at a time because any two majorities of adjacent sets intersect. Our commit
and lease quorum is only half of an even set, so most steps have a pair of disjoint quorums:

| Step, in either direction | Commit or lease | Election |
|---|---|---|
| 3 and 4 | a, d of four | b, c of three |
| 4 and 5 | a, b of four | c, d, e of five |
| 5 and 6 | a, b, f of six | c, d, e of five |

## Decisions

**Joint membership.** The alternative, a record that first raises the commit quorum to a majority, needs
a different sequence for each parity and direction. It was not built. In a joint membership, commits,
leases, elections and the empty-disk rule all call one function, `find_quorum_value`. The lease is
recomputed at each record, because those who granted it need not be a quorum of the next membership.

**The term history holds the records.** That file already is saved before the WAL, truncated with it and
sent with a seed. The checkpoint could not serve: it has only committed state, and a membership applies
from its append. Sending memberships in heartbeats alone fails too, because a cascading stream can
deliver two records between heartbeats.

**Any node may stand for election.** A learner or a leaving node can have the only log that can win. It
does not count its own vote, and transfers leadership once elected.

**The higher id connects.** Before, the lower id did. A node that was down during an addition does not
know the new member, which may be the primary.

## Evidence

The consensus simulator passed 2,000 seeds for each initial size from 1 to 6, with 341,427 membership
records. Each mutation below ran against up to 150 seeds per size:

| Mutation | Result |
|---|---|
| Direct change, without the old voters' quorum | A node without a committed record is electable |
| The same for elections only; for commits only | The same |
| The next record does not wait for the previous one's commit | The same |
| The lease is kept across a record | The lease does not prevent an election |
| Learners count toward quorums | No commit after healing |
| Standbys use only committed memberships | A removal never finishes |
| Only voters stand for election | No commit after healing |
| An empty disk asks only the new voters for the term | Not detected by random faults. A directed scenario (the removal of a fifth voter, begun inside a partition) detects it: a deposed primary commits. |

On real processes, 12 trials of 15 faults passed the history check; 96 of the faults were `rejoin` or
`fifth_node`, each with two interrupted changes.

## Failures and wrong guesses

Both bugs involved a primary that was elected during its own removal.

- One seed in 6,000: the only remaining voter restarted and skipped the wait for the lease that it had
  granted, because a one-node cluster was assumed never to grant one.
- The first fault run on real processes: a standby had no address for such a primary and aborted. The
  simulator has no addresses, so it could not find this. Heartbeats now carry the address.

## Details of the implementation

A record takes effect on a node as soon as its log has it. `wal/terms` keeps a copy, which follows truncation,
outlives the segment and arrives with a seed.

Each step of a change is a record, appended after the previous one has committed.

- **Addition.** The node is a `learner`: it receives WAL and counts toward no quorum. When it has recovered
  like any empty disk and lags by at most 200 ms, the primary makes it `joining`, and then a `voter`.
- **Removal.** The node is `leaving`, and then gone. A learner is removed with one record.

While a node is joining or leaving, for about 100 ms, every commit, lease, election and disk recovery needs a
quorum of the old voters and one of the new. A direct change would be unsafe: two of four nodes could commit
while the other three of five elect a primary. A new primary finishes an interrupted change.
