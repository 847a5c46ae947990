# Quorums over zones, and the demotion of absent voters

## Problem

Four nodes in three zones put two in one. Those two were a commit quorum, so a zone that was isolated for 5 s
and then destroyed took 10,155 acknowledged commits with it, and the other two nodes could not elect. Apart from
zones, a node that had been down for any length of time still counted, so the next reboot of the primary stopped
the cluster.

## Options

| Option | Result |
|---|---|
| Five nodes, 2+2+1 | Works with counts alone, and costs a quarter more machines. Still supported. |
| A log-only fifth voter | Not built: it can have the only newest log, cannot seed, and must keep every slot's WAL. |
| **Quorums as predicates on sets** | Chosen. 2+1+1 survives any zone. |

A commit quorum has the old count and two zones. An election quorum is a commit quorum whose complement is not,
and a recovery quorum is a set whose complement is no election quorum. All three are monotone, so one function
still serves LSNs, lease times and booleans: sort the voters by value, and take the shortest prefix that is a quorum.

**Zones take effect together.** If "no zone" were a zone, labelling the first of four nodes would make every commit
depend on it. So the rule applies only once every voter has a name.

**Demoted voters are not in the predicate.** Counting their zones there would make the old side of a restoration
differ from the membership before it. Instead, every change must leave the voters spanning zones exactly if the
voters and the demoted ones together do.

## Evidence

`quorum_test` enumerates all 1,154 layouts of up to six voters, partly labelled ones included: every election
quorum meets every quorum of each kind. For up to five voters it does so across both steps of each removal,
demotion and change of zone.

The simulator checks each commit and lease against a separate statement of the rules, and each commit against the
zones whose disks had synced it. Its new faults cut a zone off in one or both directions, power it off, and return
it with empty or older disks, during changes of zone and with demotions after 200 ms. Each mutation below ran
against 540 random trials:

| Planted fault | Failed trials | Evidence |
|---|---|---|
| A lease within one zone | 100 | The lease does not prevent an election |
| A commit within one zone | 242 | Committed in one zone; lost commits |
| The primary counts before its sync | 342 | The same |
| Any commit quorum elects | 18 | Lost commits |
| A change of zone without the joint step | 10 | A node without a commit is electable |
| A demotion without the joint step | 46 | Lost commits |
| A demotion ignores the zones that remain | 3 | No safety check; the trial's end state |
| The recovery quorum is a count | 1 | No safety check. The enumeration and a directed scenario find it. |

A [separate model](zone-model-check.md) covers joint changes and recovery exhaustively for four nodes.

With the fixes below, 1,500 trials with zones and changes of membership and 6,000 with early demotions passed.

## Measurements

Testing build, four nodes as network namespaces on one 32-core machine at a load average of 70 to 140. That load
inflates every figure, and none comes from separate machines.

| Case | Result |
|---|---|
| `tests.fault zone-loss` at 1,000 orders/s: the primary's zone is isolated and destroyed, nine times | Write gaps of 1.16 to 1.52 s, and no violation |
| The same for another zone, nine times | 11 to 163 ms |
| `random --zones` with faults of up to 20 s, and `random --extended` with up to 25 s, 25 faults each | No violation |
| One node down for 12 s, then a reboot of the primary | A failover; no commit or slot lost |
| Two nodes down for 12 s, then a link failure of 3 s | No writes for 3.5 s |
| The last two with the nodes down for only 2 and 3 s, without zones | Writes stop, as before |

With a round trip of 1.5 ms between zones, added by a forwarder in Python, and clients in the primary's zone, three
runs each:

| Latency of an insert, ms | Without zones | With zones |
|---|---|---|
| Median at 400/s, alternating | 2.1; 3.0; 4.8 | 4.6; 6.7; 6.1 |
| 10th percentile | 1.6; 2.0; 2.6 | 3.5; 4.0; 4.0 |
| Maximum at 1,000/s, idle phase | 24; 30; 31 | |
| The same, while four `alter-node` assign the zones | | 25; 36; 34 |
| The same, while one of the two remote voters is stopped for 2 s (worse of the two) | | 52; 51; 39 |

Zones thus cost about one round trip between them: without zones, the primary's neighbor completed each quorum.

## Faults that now stop writes

With zones {1, 2}, {3} and {4}:

| Faults | Before | Now |
|---|---|---|
| 3 and 4 are down, and 1 is the primary | Writes continued in one zone | They stop |
| 4 is down and not yet demoted, and 3 reboots | No pause | They stop until 4 returns |
| 4 is demoted, 3 goes down, and 4 returns | No pause | They stop until 3 returns |
| 4 is demoted, and 3 loses its disk for longer than the primary stays | No pause | `force-primary` |

Without zones, demotion adds one: 4 is demoted, 2 and 3 go down, and 4 returns. It removes the common ones, in
which the primary fails or loses contact while one or two nodes have long been down.

## Failures and wrong guesses

- A voter could first cascade across zones if the others could commit without its upstream. In the simulator, the
  new primary then committed nothing for 0.9 s after the upstream's zone went silent, which broke the 2 s. Voters
  now cascade only within a zone.
- Stream pacing sends first to the fastest standby, which is the one in the primary's zone and completes no quorum.
  It now ranks only the others.
- The first primary logs the membership at the cluster version, which stays 1 if a member disconnects during the
  first election. That would have dropped the zones silently, so a membership now states the version that it needs.
- Two ways left a voter without a zone demoted for good: labelling the others meanwhile, and restoring another
  voter first. They failed 2 of 1,200 and 5 of 6,000 trials, and led to the one rule about demoted voters above.
- One trial in 6,000 hung after a reboot of all nodes. A node that was being removed had the newest log, and waited
  for the log end of a voter whose uncommitted record had already removed it. Such a voter now still sends to it.
- Found by reading: a rebooted node waited for the voters of the newest membership that it heard of, but two
  primaries can each log a different one of the same version. It now waits for the voters of both.
- A demotion that begins within 300 ms of the loss of the second zone's disks leaves no election quorum, as that
  loss would a moment later. The random trials check only safety in that case.
