# The loss of a zone on separate machines

## Questions

1. Does each zone's loss of power, or of its links, stop writes for at most 2 s and lose nothing, at the highest rate
   that the cluster holds? Processes on one machine share a page cache, so they cannot lose unsynced writes, and have no
   round trip. The smallest setup that answers it is the reference one: four 8-core nodes and three client machines.
2. When a zone fails under 60 clusters at once, how long do the last ones take, and why? That needs hosts that are
   shared as in production: twelve, with 20 nodes each, and four client machines.

All runs use `bench.outages`, with ebcbfb4 unless stated, TLS and gateways. A power loss is a partition, followed by the loss of unsynced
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

## One cluster, second and third run

9dc7c00 on other VMs, with a least round trip of 1 ms and 3-5% steal, at 45,000/s. Unthrottled and without a consumer, they
reached 55,000-78,000/s. The checker found no violation in 9,366,686 and 11,298,822 commits, and no session was disconnected or
had an unknown outcome. The consumer had finished within 5 s of the load's end.

| Zone | Second run, power: gap; latency over 200 ms, s | Links | Third run, power | Links |
|---|---|---|---|---|
| a | 1.60; 23 or more | 1.51; 13 | 0.01; 0 | 1.60; 22 or more |
| b | 1.47; 23 or more | 1.59; 21 | 1.55; 22 or more | 0.02; 0 |
| c | 1.68; 16 | 1.46; 21 | 0.01; 3 | 0.02; 5 |

In the second run each fault hit the primary. In the third, only the two with a gap did. Zone b's machine was then destroyed, as a
standby, and replaced under load. The new node copied its seed in 10 s, and voted 11 s after its start. The longest gap
meanwhile was 0.014 s, and transactions exceeded 200 ms for 4 s.

**Writes resume within 2 s, but the return to the latency target within 30 s is not shown.** A gap of 1.5 s leaves 70,000
transactions in the clients' queues, which only the capacity above 45,000/s works off, and the next fault followed too soon.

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
