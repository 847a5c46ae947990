# The loss of a zone on separate machines

## Questions

1. Does each zone's loss of power, or of its links, stop writes for at most 2 s and lose nothing, at the highest rate
   that the cluster holds? Processes on one machine share a page cache, so they cannot lose unsynced writes, and have no
   round trip. The smallest setup that answers it is the reference one: four 8-core nodes and three client machines.
2. When a zone fails under 60 clusters at once, how long do the last ones take, and why? That needs hosts that are
   shared as in production: twelve, with 20 nodes each, and four client machines.

Both use `bench.outages` with ebcbfb4, TLS and gateways. A power loss is a partition, followed by the loss of unsynced
writes and of the node's witness, so that no peer gets a reset. A gap is the longest time without a commit.

## One cluster, first run

Zones a, a, b and c, with a round trip of 2-3 ms. 2,400 sessions ran the reserved basket mix at 36,000/s, beside one
consumer. Each fault lasted 8 s and hit the primary's zone. The checker found no violation in 7,201,912 commits and
7,009,040 streamed transactions, and no session was disconnected or had an unknown outcome.

| Zone | Power: gap, s | Latency over 200 ms, s | Links: gap, s | Latency over 200 ms, s |
|---|---|---|---|---|
| a | 1.52 | 19 | 1.56 | 10 |
| b | 1.49 | 22 or more | 1.53 | 21 or more |
| c | 1.83 | 15 | 1.41 | 21 or more |

The report looked at 22 s after each fault. The hosts had 1-18% steal, and the backlog of a gap drained slowly. The
consumer fell behind, which led to [a larger window](link-window.md).

## Sixty clusters

Twelve 8-core hosts in three zones ran 20 nodes each, and six machines the clients. Each cluster had 32 sessions of
the reserved mix at 500/s, 50,000 parcels and a consumer. Each fault lasted 15 s. Nothing moved the primaries back in
between, so the last fault hit 40 of them. All 60 histories had no violation, in 4,150,094 commits, and no session was
disconnected.

| Fault | Half wrote again, s | 90% | The last |
|---|---|---|---|
| Zone a loses power | 0.10 | 1.68 | 1.86 |
| Zone b loses its links | 1.47 | 1.61 | 1.66 |
| Zone c loses power | 1.44 | 1.52 | 1.56 |

Nearly all of a gap is the election timeout of 1.2 s. The logs that survived show all elections of a fault within
0.13-0.25 s, 1.3-1.7 s after its scheduled time. The last cluster was the last to elect, on a host with 18% steal, where
its standby took 0.17 s from the timeout to the role.

**The fleet did not hold its latency.** Before any fault, 12 clusters had transactions over 200 ms, and some had a backlog
of 3-10 s for most of the run. Five hosts had 13-21% steal. The backlogs ended when zone c, which had three of them, was cut off.
32 sessions sustain 500/s only while a transaction takes under 64 ms.
