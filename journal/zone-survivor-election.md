# Continuing in one of two zones without a loss

## Problem

With voters in two zones, each zone has every commit, but neither is an election quorum. The only way on was
`force-primary --accept-data-loss`, which begins a new history epoch and so invalidates every slot. The same held for
2+1+1 with one single node demoted and the other lost.

## Options

| Option | Verdict |
|---|---|
| The forced start, without a new epoch | Not built. The command reads the log ends over HTTP and then restarts a node. A returning primary could commit in between. |
| An election with another quorum | **Chosen.** Real votes fence the old term and compare the logs at the same moment. |

The quorum is any set without which nothing can commit (`Quorum::kBlocking`), on both sides of a joint membership. It
has every commit, and intersects every election quorum, so its term has no ordinary primary. It does not intersect
another such set, which is what the operator confirms. The term rises by a random amount, so that two confirmed sides
detect their conflict. The rule needs no zones: it also continues a cluster of two nodes on one.

The winner demotes the absent voters instead of removing them. The usual policy then restores them, and with them the
rule of two zones.

## A wrong first idea

Logging the survivors' membership directly is unsafe with three survivors. In 3+3, nodes 1 and 2 can commit under the
new membership, while node 3, which lacks that record, elects a primary with the returning zone. So the first record
needs every survivor (`needs_unanimity`), and a second one ends that. With the flag planted as false, 9 of 188
simulations failed, with a node that was electable without a commit.

## Checks and limits

`KeepsCommitsAndRecoversAfterSurvivorElections` starts such elections while the other zones still run, beside disk
faults and membership changes. 900 seeds (one to six members) lost no commit. In 2 of the first 180, the cluster did
not recover: a survivor lost its disk between its vote and the commit of that record. The test excuses exactly that
state, and `--accept-data-loss` remains for it.

A restarted survivor votes, because its witness proves its disk. A rebooted one does not.

The first version sent the request once. A survivor that had just started refused it, because it may have granted a
lease before its restart, and the command then advised `--accept-data-loss`. The unit test had waited a second after
the restart. The candidate now repeats the request until the election's deadline.

## Two true confirmations

A review lost a commit without a false confirmation: stop zone a, confirm that, write in zone b, stop b, start a, and
confirm again. Zone a still had the old membership, and the command printed that no commit was lost. When b returned,
the two single voters deposed each other about once a second, and both accepted writes.

No node of zone a can know of the first election. But if one of them has run since it last had a primary, the first
confirmation was false or never given. Otherwise the command asks for that fact, with `--confirm-no-earlier-force`.
Refusing restarted survivors altogether would cost the slots of an operator who tried a restart first.
