# The slot state machine

## Problem

Creations, cancellations, off records and failovers interleave on four nodes, and messages to the
primary can be lost or repeated. No interleaving may leave a valid slot that cannot decode.

## Decisions

The rejected options were compared on paper, not built.

| Question | Rejected | Chosen |
|---|---|---|
| How does a standby learn a result? | The primary validates and replies. It must then track appended but unapplied state, and a reply can be lost with the primary. | The primary appends without validating. Applying is deterministic, so the standby computes the result at replay. A refused command costs a WAL record. |
| How is forwarding idempotent? | A table of request ids. It needs expiry, and lets a cancellation overtake its creation. | One sequence number per node in the replicated state. Order then also fences confirmations, so slots need no id beside their name. A lost message delays that node's later commands by up to two 100 ms timer periods. |
| What starts an activation? | A request that waits in the primary's memory. It is a second kind of presence, which a standby must cancel remotely. | The create record, whose slot has no position until the on record. Presence is one predicate, and a duplicate name never switches the mode. Creation takes two quorum round trips. |
| Do local slots have their own logic? | A second implementation. | The same `SlotSet`, applied at once instead of through the log. |
| Does a reader hold WAL? | A hold per stream, with which a stalled consumer outlives its slot's invalidation. | Only the slot holds WAL, and the reader checks it after each read. |

## Bugs found

| Found by | Bug | Fix |
|---|---|---|
| The fault checker, in 16 of 122 drops on a loaded machine | A standby acknowledged a drop, and the primary then still listed the slot. The wrong assumption was that the primary applies first. | The primary's views wait for the commit LSN. |
| Reading the code for that bug | The applied LSN was published before the slot record took effect, so a client that waited for replay could see the old slots. | Readers wait for the record being applied. |
| Writing the cancellation test | `CHECKPOINT` skipped its wait when the applied level was lean, although a cancelled creation's on record could be in flight. | It always synchronizes with the primary, at the cost of two records. |
| Code review | The sender read no feedback inside a transaction, so a client that confirms each message could block in a large one. | It reads at each flush and while the socket is full. |
| Simulator, seed 28 | In the simulator: a deposed primary's record at a committed LSN hid all later records. | Such records are discarded. |

The simulator found no bug in the state machine in 1,000,000 seeds. It models neither the threads of
`SlotService` nor the sender, where all the product bugs were.

## Creation time at peak load (T4)

The first benchmark ran at 2,000 commits/s and gave 3 times PostgreSQL's speed. It now runs
unthrottled, as the target requires. At the scan's peak with 800 sessions, on a quiet 8-core VM, in
three alternating pairs:

| Change | Median before, ms | After | p99 before, ms | After |
|---|---|---|---|---|
| Append the on record with the create record: two round trips instead of three (dc2c918) | 20, 21, 25 | 19, 12, 13 | 39, 37, 54 | 46, 39, 36 |
| On the shared scheduler, wake replication sessions before the others (1ba8672) | 7.3, 11.1, 10.6 | 5.8, 8.0, 6.4 | 19, 30, 24 | 15, 22, 14 |

One 10 s run on each of three such VMs (1ba8672), in ms. Each Walshift creation includes a mode switch,
on each node in turn; PostgreSQL 18.6 creates on its primary. CPU steal was at most 4%, except for 6%
and 18% in two PostgreSQL runs with 800 sessions.

| Load, sessions | Median | PostgreSQL | p99 | PostgreSQL | Commit p99 |
|---|---|---|---|---|---|
| Mix, 800 | 8.4, 7.6, 8.5 | 8,918; 6,108; 8,847 | 26, 23, 40 | one creation per run | 535, 631, 491 |
| Scan, 800 | 12.2, 6.8, 6.8 | 465, 364, 290 | 23, 21, 29 | 771, 594, 448 | 36, 31, 34 |
| Mix, 64 | 6.2, 7.0, 6.2 | 519, 980, 443 | 15, 30, 19 | 1,201; 1,114; 830 | 13, 16, 15 |
| Scan, 64 | 5.9, 6.8, 5.6 | 23, 23, 19 | 22, 20, 15 | 130, 119, 165 | 15, 16, 10 |

The last row misses the factor of 20: that would be 1 ms for two commits on a saturated machine.

## Simulation

The first simulator modelled the replicated log: 1.8 ms of CPU per seed, and 100,000 seeds passed.
Running the production consensus under it costs 6 ms per seed, with a flat profile. It also makes
failovers rarer: a failover lost an off record 6 times in 1,000 seeds, against 63 with the model.
The exhaustive search makes up for that, because it tries a failover in every state.

With equal fault and request rates in all seeds, 2,000 seeds reached an advance after a revocation
10 times. Rates that vary by seed, with twice the steps, reached it 180 times.

| Scopes on node 1 and node 2 | States in the exhaustive search |
|---|---|
| local, local | 14,476 |
| cluster, local | 146,984 |
| local, cluster | 169,310 |
| cluster, cluster | 2,750,322 |

Each of these temporary mutations of `state_machine.cc` failed the random simulation:

| Mutation | First seed | Violation |
|---|---|---|
| Skip the barrier | 0 | a lean transaction follows an on record |
| A cancellation clears the flag | 2 | a rejected writer would encode lean again |
| No invalidation at the off record | 0 | a valid slot spans an off record |
| Keep creating slots at a term start | 1 | an unfinished slot survived a term change |
| Return success before the quorum | 1 | a created cluster slot disappeared without a drop |
| Retain WAL by the unsaved position | 12 | a valid slot lost its WAL |
| Append the off record behind an unapplied creation | 1 | an off record follows a valid cluster slot |
| Accept a delayed join of an earlier incarnation | 5 | the cluster does not become quiescent |
| Restore local slots without checking the last status record | 16 | a valid slot spans an off record |

## An unexplained commit of 249 ms

`tests/run_switch_races latency` passed on a2b3446 (maxima of 91 and 143 ms) and failed on 3a3c9cd (181 and
249 ms). The second run was on another VM and made 17-27% fewer commits, so it does not separate a slower
machine from a regression. The test reports only the maximum, not whether that commit overlapped a switch,
a checkpoint or pgbench's startup. The cause is not known.

A diagnostic run of the local scope on 4e65f5f, on a third machine, kept pgbench's logs. Its slowest commit,
144 ms, was a session's first transaction, and mid-run peaks were about 95 ms. That points to pgbench's
startup, but does not show that it caused the 249 ms.

## Details of the implementation

Every change to a cluster slot is a WAL record that each node applies deterministically. A node numbers its
commands and retransmits them until it replays them, and the primary appends each node's commands once and in
order. Replay also gives the requesting node the result.

1. The `create` record adds the slot. Its start position and exported snapshot are the end of this record or,
   in lean mode, of the on record, which shares its quorum round trip.
2. The session makes its last check for cancellation and disconnection.
3. The `persist` record makes the slot ready. Success is returned once the node has applied it.

A term-start record removes all unfinished slots, and invalidates the others if its term begins a new history
epoch, as after a restore or a forced election. The new primary then derives the level from the remaining
slots, appends a status record if needed, and accepts writes.

Local slots follow the same transitions without records. They are synced to the file `local_slots` before
success is returned, and the position in that file is the one that retains WAL.

The limits that invalidate a slot are checked every 100 ms.
