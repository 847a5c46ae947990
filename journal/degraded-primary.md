# A degraded primary

## Problem

Two standbys were already a commit quorum, but replay waited for the primary's own sync, and a client
waits for replay. Release 0.1.0 at 30 IOPS kept its primary and delayed orders by 12.6 s. A hung sync
caused a transfer after 4.8 s, and a hung read caused none.

## Measurements

Four nodes and pgbench on one shared 8-core machine (load average 2-20), testing build, the mix from 32
sessions at 500 transactions/s, counted from the scheduled start. `tests/fault/preload.cc` injects each
fault for 9 s. Both builds have the session relay, and ran alternately on three clusters at once. This
is far below the target's 20,000/s, and no real disk was throttled.

| Fault on the primary | Slowest transaction before | After | Transfer after |
|---|---|---|---|
| Syncs take 300 ms | 8,166, 8,218, 8,254 ms | 20, 24, 26 ms | 5.0-5.1 s |
| Syncs hang | 9,022, 9,027, 9,049 ms | 17, 20, 30 ms | 4.9 s |
| Reads hang, through a gateway | 9,012, 9,036, 9,039 ms | 1,482, 1,527, 1,555 ms; 20-28 retries | 1.2-1.3 s |
| Reads hang, direct sessions | Not run | All 32 sessions were disconnected (one run) | 1.3 s |
| Syncs take 40 ms on all nodes | Not run | 1,736, 1,778 ms: 32 sessions cannot hold the rate | None |

## Options

**Transfer alone.** The earlier build shows it for hung syncs: the election came after 4.9 s, yet direct
sessions waited all 9 s. The former primary must sync the new term and replay its last commits before it
can answer them. A transfer within 500 ms would also have to act on one late sync, which a shared disk
produces often. That variant was not built.

**Early replay alone** gives the whole gain in the first two rows, because it is all that acts before
the transfer. It cannot last: unflushed WAL and memtables accumulate in memory. It starts only when the
sync is 10 ms late, so a healthy primary has each acknowledged commit on its own disk.

**Both (chosen).** Early replay removes the delay, so the transfer can wait for 4.8 s of evidence, and
can drain transactions first.

## Decisions

- RocksDB flushes by itself. A listener blocks each flush after it has chosen its memtables. If the WAL
  has no space and the store closes, the flush fails instead, and recovery redoes it.
- The former primary keeps the new term in memory for 1.2 s and sends nothing. The simulator checks that
  no message leaves with an unsaved term or vote, and crashes nodes in that interval. A longer deferral
  would withhold a vote that a second election may need. The first version also deferred after a replay
  stall, and lost a request for leadership; an existing test found that.
- With one of four nodes down, an election needs the hung disk's vote, so the primary stays.
- Read stalls are counted in heartbeats, so a paused process has none. Standbys report slow reads in
  their acknowledgments. A standby that reads nothing cannot know, so reads that hang everywhere can pass
  leadership to each node once, but not back.

## A lossy link

| Evidence | Verdict |
|---|---|
| Late acknowledgments | They look the same as CPU overload, and say nothing about a successor. |
| Datagram probes between all nodes | Exact, but they need another port, and more wakeups on idle nodes. |
| TCP's retransmission counts on the control connections | Chosen. The keepalive timer already wakes. Retransmissions that the receiver reports as duplicates are subtracted, because delayed acknowledgments cause some without any loss. |

Standbys send each other only three keepalives a second, so a successor needs a whole minute without a
loss. By calculation, 3% loss on every link passes that test once in 200,000 minutes. In the first
seconds of such a loss, one needless transfer is possible.

## Not solved

- A session inside a hung read cannot be interrupted, because the I/O thread uses its stack.
