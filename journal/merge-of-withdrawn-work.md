# Bringing back the withdrawn work

## Problem

Release 0.3.0 (83c7b1d) misses the customer's 20,000 transactions/s when the clients are on other machines,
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
