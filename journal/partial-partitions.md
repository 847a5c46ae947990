# Routing around a cut from the primary

## Problem

In an evaluation of 0.3.0, a gateway that reached all standbys but not the primary served nothing for 48 s, while
the cluster was `healthy`. A standby in that position took no WAL from its peers, because without a heartbeat it
knew no primary and so no history to check the records against.

## The gateway

| Option | Result |
|---|---|
| The standby runs a second relay for each session | Rejected by reasoning. Resume points, tokens, probes and delivery confirmations would all need a second hop, and the outcome of a commit would depend on two relays. |
| Transfer leadership to a node that the gateway reaches | Rejected: one application host could then move the primary for all others. |
| The standby copies the bytes of the whole link | Chosen. The link is end to end, so a cut is the loss of a link, which sessions already survive. |

The gateway does not know which unreachable member is the primary, so it asks every standby for every such member.
Tunnels that are not needed close at their first status. A silent link is bypassed only after another route to the
same node has delivered for 190 ms: after a pause of the primary, one of the routes is always first.

The primary reports the problem, not the standby, because only it knows that the link has had a login.

## The standby

A standby forwards each heartbeat to the peers that send it pre-votes, which needs no further request. Forwarding
the acknowledgments too would make the cut standby count for commits, but would put a third node into the lease's
argument; it was not built. A forwarded heartbeat can be older than the receiving process, which a direct one never
is. So it is ignored if it ends before the log with which that process started, and it ends no recovery.

## Results

`python3 -m tests.fault partial-partitions --sessions 16 --rate 500`, testing build, on 32 cores with a load average
of 60-100 from other work. One run.

| Cut from the primary | Longest delay |
|---|---|
| A standby | 1.37 s until a commit is visible there |
| The upstream of another standby | 1.28 s |
| A gateway, whose requests arrive but get no reply | 1.68 s for one `UPDATE`, none lost or repeated |

A consumer behind the gateway still finds its slot in use until the primary drops the silent link after 10 s.
