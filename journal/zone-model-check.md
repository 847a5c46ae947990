# An independent model of joint changes and recovery

## Problem

The simulator samples fault sequences, and it runs the code that it checks. [Zone quorums](zone-quorums.md) also
widened a promise: all disks of a zone may now be replaced at once.

## Method

A Python model of 124 lines, which shares no code with the product and is not in the repository, searches all states
of four nodes breadth first. A node has a term, a log of term starts and memberships, and a disk that is trusted,
empty or unverified. The atomic steps are an election by any willing set, the replication of any prefix, a commit,
either step of a joint change, a recovery, and one disk fault. That fault empties each disk of a node or a zone, or
returns it to any prefix of its log. The search starts from four voters and from three, with each primary, and is
bounded to one further election and one joint change.

It checks that no term is won twice, that a winner has every commit, that commits agree, and that no deposed
primary has a quorum for its lease. It has no clocks or messages, so it says nothing about timeouts or liveness. Nor
does it have the peers' memory of durable LSNs, which detects many older disks in the product.

| Zones | Changes | Disk fault | Rules | Result |
|---|---|---|---|---|
| a, a, b, c | Any zone change, addition or removal | None | As built | 392,254 states, no violation |
| None | Demotion, restoration | One node | As built | 859,648 states, no violation |
| a, a, b, c | The same | One node | Before and after the fix | 803,818 states, no violation |
| a, a, b, c | The same | One zone | Before the fix | **A deposed primary renews its lease** |
| a, a, b, c | The same | One zone | After the fix | 891,641 states, no violation |
| a, a, b, b | The same | One zone | After the fix | 807,138 states, no violation |

| Planted fault | Found after |
|---|---|
| A lease within one zone | 503 states |
| A change without the joint step | 3,128 |
| The recovery quorum is a count | 13,160 |
| A rebooted node waits only for the voters in its own log | 342,819 |

## The violation

Node 3 is the primary and is cut off. Nodes 1, 2 and 4 elect a successor and commit. Then 1 and 2 return with
snapshots, and reach 3 but not 4. Node 2 confirmed the old term to node 1, {2, 3} is a recovery quorum, and node 3
committed over the successor's records. The simulator reproduced it at once. Random trials had missed it: node 3
must not have stepped down yet, and the snapshots must have all that it remembers of their nodes.

A reply to a probe now tells whether the disk is unverified, and such a peer of the same zone confirms no term.
Ignoring the whole zone would need no new field, but a demoted node of a 2+2 layout would then need both nodes of
the other zone. The rule delays nobody while the primary can commit, because a commit quorum has only verified
disks and is a recovery quorum.

## Found by reading

With node 4 demoted and node 3 lost for good, `force-primary` gave a primary that could never commit, although
nodes 1, 2 and 4 ran in two zones: restoring 4 and removing 3 each needed 3. A forced primary now makes demoted
members voters without the joint step, so its quorums are those of a cluster without demotion.
