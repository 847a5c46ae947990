# Where a change of primary spends its time

## Problem

A switchover delayed transactions by 118-880 ms at 20,000/s from 800 sessions, and by 1.5 s at 45,000/s from 5,000. The
bound is 200 ms.

## The first timeline

One machine, two cores for each of the two primaries and one for the gateway. 1,200 of 2,500 sessions ran the basket mix.
The times are from the logs, and the CPU times from `perf` at 8 kHz.

| Phase | Took | Why |
|---|---|---|
| Hold, until the open transactions had ended | 8-80 ms | The round trips of the longest one |
| Transfer and election | 5-8 ms | Three syncs in sequence |
| First commit of the term | 3-5 ms | New WAL streams, with their handshakes |
| **Resumption, until the first client's commit** | **100-200 ms** | All 2,500 sessions, in the order of their streams |

Consensus was a twentieth of the gap. A resumption cost the new primary 130 us:

| Part | us per session | Change |
|---|---|---|
| A new stack: `mmap`, `mprotect` and its first pages, mostly in the link's one task | 30 | Standbys keep stacks ready |
| Other page faults, of which 11 us for an input buffer of 8 KiB | 25 | The buffer starts with 1 KiB |
| About ten HMACs, each of which looked up its algorithm under a global lock | about 20 | One context per thread |
| The session, its settings and its statements | 20 | None |

Parsing and planning again, which we had suspected, did not show: sessions share plans, and restore one at its first use.
The former primary spent 30-50 us on each session that it ended, half of it in the exception that ends an idle one.

## Changes

- **Idle sessions move later,** and stay on a superseded node until then. That removes their share of all these costs from
  the gap, on both nodes. The delay grows with the relay's sessions, so a small pool still moves at once.
- **A reserve of stacks.** The primary announces its active sessions each second. The reserve is permanent, so failovers
  and transfers that no operator requested have it too. It costs each voting standby 18 KiB per active session.
- With the buffer and the HMACs, a resumption takes about 60 us.
- **One search for commits.** After a failover, each session with a request read the WAL from its LSN to the current end,
  which the sessions before it kept extending. They now share an index of one scan. A scan runs on the I/O pool, because a
  coroutine that yields would wait behind thousands of resumptions. Found by reading.
- **The successor's replay lag** could be 1 s when it asked for the role, and all of that would be in the gap. The limit now
  starts at 25 ms. Found by reading.
- **Statistics.** A new primary analyzed every due table at once, with 0.3 cores in the reference setup. Large tables that
  have statistics now wait 32 s.

## Result

One run in the reference setup, with cached data, 45,000/s and 2,400 of 5,000 sessions. The build also had that day's other
changes, among them the placement of threads.

| Slowest transaction | Hold | Until writes were accepted | 1,939 sessions had resumed | All 2,400 |
|---|---|---|---|---|
| 262 ms, against 1,495 ms before | 53 ms | 13 ms later | 50 ms after that | Within 100 ms |

**The bound of 200 ms is missed.** Phases without a switchover had maxima of 203-304 ms in that run, so this setup cannot show
it. The hold and the resumptions are now the largest parts.

The gain of each change in latency is not known. Alternating runs on one machine, at a load average of 76-137, exceeded the bound
before any switchover: the maxima were 373 and 1,682 ms without the changes, and 2,090 and 2,250 ms with them, where the second
before had 2,641 and 692 ms. The checker found no violation in those runs, each of which also killed the primary. The return to
the latency target after the loss of a zone, and direct sessions, were not measured again.

## Not built

| Option | Why not |
|---|---|
| Create the sessions on the successor before the transfer | It helps no failover. A second attachment needs its own fence (I9), for a gain of 60 us per session. |
| Connect the WAL streams to a candidate while voting | It would save two or three round trips. |
| Send a session's input with its resumption | A resumption that arrives late could then execute it twice. |
| Send each statement's text once per link | The import costs 1.1 us per statement. It would matter from about 100 statements per session. |
