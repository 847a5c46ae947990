# Larger commit groups on a saturated primary

## Problem

A sync, a frame, its acknowledgment and a batch of replay cost the same for one commit as for a hundred, and in a virtual
machine most of that is wakeups and interrupts. On a fast disk, a saturated primary made 3,000 syncs per second, while each
statement waited 4-26 ms for a thread. A fixed interval had been [rejected](session-scheduling.md), because it limits one session.

## Decision

The scheduler measures how long transactions wait in its queue, averaged over 32 ms. Syncs and sends are at least half of that
apart, rounded down to 0.25, 0.5, 1 or 2 ms. Below a wait of 0.5 ms nothing changes. The rule limits itself: once the saved time
has emptied the queue, the interval ends. Both threads use the same multiples of the interval, so a commit waits for it once.

A rule by the commit rate was not built: 64 near sessions reach a high rate with idle cores, and would only be delayed.

## Result

The reserved basket mix from 2,400 sessions through two gateways, on three nodes. The primary had two cores, and the standbys
and clients six. A switch in one process alternated the variants 18 times for 0.35 s, on a machine with a load of 150. The clients
checked each response, and the tables were not checked. The fixed costs are a smaller share of a primary with more cores.

| Longest interval | Commits/s | Paired ratio | Sessions, µs | Replay | Replication | Flusher | Sync, quorum and apply, ms |
|---|---|---|---|---|---|---|---|
| None | 23,500 | | 51.9 | 6.7 | 9.0 | 8.8 | 2.5 |
| 1 ms | 27,000 | 1.09 | 51.6 | 5.9 | 6.4 | 5.0 | 2.5 |
| 2 ms (chosen) | 28,600 | 1.24 | 51.5 | 5.1 | 4.5 | 3.3 | 2.8 |
