# The peak-day benchmark

**Problem.** The main job had no benchmark: orders had one line, nothing ran beside them, and the clients could not
say where a slow transaction had waited.

**The load generator** had a thread per session, so each round trip woke a thread. Now each thread runs a pool of at
least 100 sessions as state machines. On a machine with a load of 100-120:

| Load generator | CPU time per transaction, us |
|---|---|
| Thread per session; the mix at 10,000/s from 800 sessions | 112, 89 |
| Pools; the same | 74, 84 |
| Pools; the basket mix on `ceiling_server` at 20,000/s | 44, 52 |
| The same, unthrottled | 32, 33 |

The gain at a low rate is smaller than expected, because nearly every response still wakes a thread. A third of the
peak day needs about one core. The report shows the generator's cores, its time in the run queue, and how long
transactions waited for a session, so a run in which it was the limit is recognizable. The server's coroutines
were not used, because a change of its scheduler would then change the load too.

**Consumers.** pg_recvlogical makes two writes per message and measures no lag, and ten files of the whole stream
would take about 20 GB in two minutes. `stream_consumer` keeps a digest. All slots are copies of one, so their
digests must be equal, and only one stream is stored and checked in full. The lag counts from the commit's
timestamp, corrected by the offset of the primary's clock. At first it included the transactions from before the
consumer had connected, which made a p99 of 245 ms where later phases had 7-21 ms.

**Baskets** needed no new checks of order or completeness: each line counts as an order with the basket's times,
and the parser checks that a transaction is whole. Checkouts and imports are streamed, but only their final tables
are checked.

**The limit.** At first `ceiling_server` did not speak the gateways' protocol, so each client machine measured directly
against one on another host. The packets saturated the VMs all the same (`runs-0.4.0-peak-day.md`). It now accepts links,
so the limit has the same path as the run.

**Logins.** 2,000 key derivations at once would take the client machines' cores from the load generator, so they run
with `SCHED_IDLE`. On a saturated machine they then took 8 s and delayed the switchover; they now overlap later
phases instead.
