# Bringing back the withdrawn work

## Problem

Release 0.3.0 (83c7b1d) misses the required 20,000 transactions/s when the clients are on other machines,
because each order holds its inventory row for a round trip. Commit 2f34b4c has reservable columns, which
remove that wait, and many other features. It branched from 0.2.0, never passed CI, and lacks 0.3.0's fixes.

## Options

| Option | Measured | Result |
|---|---|---|
| One merge, divided by module | 186 files with conflicts | Chosen: each file is resolved once |
| One feature at a time | 2f34b4c is one commit, and most features need its split `Transaction` | Rejected |
| Repeat 0.3.0's commits on 2f34b4c | 51 of 152 commits conflict | Rejected: serial, and more conflicts |

2f34b4c was already an ancestor, so the merge is a revert of f3cb858. It keeps the structure of 2f34b4c and the
behavior of 0.3.0. The commits from 502f44b to the first that links do not build; skip them in a bisection.

## Question for separate machines

Does the merged server hold the reserved mix at 20,000/s from remote clients, through mode switches, a switchover
and a killed primary? One machine cannot show it, since loopback has no round trip to hold a lock for. The
smallest setup is the reference one: four 8-core nodes and three client machines.

### Answer

Commit f3986f7, with `bench.drill`: the reserved mix at 20,000/s from 800 sessions on three client machines, through
gateways, with TLS, a sync of 0.11-0.16 ms, an idle round trip of 1.7-2.3 ms and a mode switch every second. Both
runs held the rate and passed the checker (2.9 and 2.8 million commits, 132 switches each), with no disconnect and no
unknown outcome. The figures are each drill's slowest transaction, in ms.

| Run; mean CPU steal on nodes, clients | No fault (bound 200) | Switchover (200) | SIGKILL (500) |
|---|---|---|---|
| 1; 3-7%, 13-22% | **696**, **245**, 52, 43 | **979**, **344**, **1,250**, 100 | **1,619**, 448, **1,549**, 434 |
| 2; 1-4%, 3-14% | 34, 36, 97, 37 | **226**, 194, 105, 176 | 344, 335, 405, 403 |

In run 1, the misses of the first five drills each belong to one client machine; the other two saw at most 140 ms,
or 623 ms in the kill. The two later misses hit all clients while the node with the most steal was the primary. Steal
was recorded per second only in run 2, whose miss came with 14% on the new primary and 17% on a client. So steal is
the likely cause, but that is a correlation.

Two more runs had zones (a, a, b, c) and other VMs. Both passed the checker, with no disconnect or unknown outcome.

| Commit; mean steal on nodes, clients | No fault | Switchover | SIGKILL |
|---|---|---|---|
| 0433ab7; 4-22%, 4-9% | 63, 58, **1,217**, 99 | **1,412**, **217**, 180, 148 | **1,791**, **2,219**, 461, **663** |
| 14bbea7; 1-3%, 1-6% | 55, 64, **202**, 43 | 137, 194, 137, 109 | 444, 398, 486, 422 |

The four misses above 1 s had a node with 40-60% steal in its worst second as the old or new primary. The 202 ms came with 37% on the
primary. No run met every bound. 14bbea7 has the transfer for starvation, which these short bursts did not trigger.

## Peak on one machine

`python3 -m bench --no-postgres --targets T2 --seconds 12 --client-threads 8`, alternately on 32 cores, all checked.
Steal spoiled most runs of this attempt. Commits/s, with the steal in parentheses:

| 2f34b4c | dd99b3e (merged) |
|---|---|
| 123,715 (0.2%) | 42,750 (29%) |
| 55,657 (25%) | 41,960 (29%) |
| 48,297 (26%) | 80,120 (17%) |
| 125,232 (0%) | 122,991 (0.1%) |

So did it in a second attempt, after workload classes, time accounting and admission:

| 2f34b4c | 839f5b5 |
|---|---|
| 65,402 (20%) | 79,852 (11%) |
| 55,739 (22%) | 82,285 (15%) |
| 79,142 (10%) | 73,025 (13%) |
| 73,392 (15%) | 79,378 (12%) |

A third attempt had less:

| 2f34b4c | 0e03fac |
|---|---|
| 104,999 (4.7%) | 96,971 (7.4%) |
| 93,184 (10%) | 70,460 (17%) |
| 75,131 (15%) | 80,279 (13%) |
| 110,986 (3.0%) | 107,246 (3.1%) |
| 110,303 (3.3%) | 93,600 (7.5%) |

The two pairs with equal, low steal put the merged server 2-3% below 2f34b4c, with a busier machine. The cause was not
measured. Candidates are `retain_key_updates`, two more short locks per writing transaction, and the time accounting.

## Duration of CI

With an empty compiler cache on 32 cores, `.ci/run` took 15.5 minutes at 14bbea7, without the installation of Debian's
packages: 8.6 for the linters, five builds and the unit tests, and 6.9 for 3,689 cluster tests. The unit tests run beside
the later builds, each seed of the consensus simulation is a case that a shard can take, and pytest has a worker for
every second core instead of every third. The cluster tests do not overlap the builds, because elections depend on timeouts.

## Faults that the merge would have caused

None of these raised a conflict. Each has a test.

- A cursor `WITH HOLD`, and a named portal with a write in `WITH`, consumed slot changes that were never fetched.
- `ARRAY[...]::oidvector` changed its lower bound, on which stored keys depend.
- Planning moved to the first execution, where it ignored cancellation.
- Generated columns revealed unconfirmed commits.
- A custom setting ended a session that moved to 0.3.0, and new functions could be stored beside such nodes.
- External values that a slot retained filled a standby's disk during its catch-up.
- The archive got gaps when a backlog exceeded a small disk.

To find lost fixes, a script listed each line that 0.3.0 had added and the result lacked: about 1,300. Models that had
not merged those files accounted for them. All were moved, renamed or removed on purpose.
