# Time accounting

**Problem.** The only server-side latency was one histogram of whole commits. An order's 19 ms at 20,000/s could not
be divided among queues, locks, syncs and the client, and nothing ranked statements. The budget was 2% of CPU time.

## Wait events

| Option | Cost | Verdict |
|---|---|---|
| Read the clock at each change of state | A basket has about 25 changes, so 25 reads and as many writes of counters | Exact, but not built: clock reads already take 1.5% of the primary |
| Store the event in the task, and sample | Two byte stores per wait, and one per switch | Chosen |

A `WaitScope` only names a wait. Whether the task runs, is queued or is parked comes from the scheduler, so a
yield inside any scope counts as `CpuQueue`. The outermost scope wins, which lets a row read replace the I/O
pool's generic name.

A commit parks once, for its LSN to become visible. Waking it at each phase would cost two more switches, so the
sampler compares the task's LSN with the flush and commit watermarks instead.

A sample touches a few cache lines of every session, idle ones too. A fixed 100 Hz would therefore cost most on the
nodes with the most sessions. The interval is 25 ms, but at least 200 times the CPU time of the last sample.

## Commit phases

The flush, commit and applied watermarks each keep their last 4,096 advances with a time, at one clock read per
group. A commit looks up its LSN in them when it ends.

- The plan had no further clock read in the commit. The end of the append then has no time, and applying
  reservations or encoding a large record would count as a slow disk. A ring for the insert watermark would
  read the clock under the WAL's mutex. So there is one more read, outside it.
- A histogram per phase cannot say why the slow commits were slow, because the phases' tails need not belong to
  the same commits. The phases are summed by the bucket of the whole commit instead, in 75 series.

## Statement statistics

- libpg_query's fingerprint and normalization parse the text twice more, for each statement that misses the plan
  cache. The ID is a hash of the lexer's tokens instead, computed once per plan. It therefore ignores the search path.
- With one entry and lock per statement, all cores would write one cache line for `COMMIT`. Threads count in 32
  shards of at most 400 keys, which a reader adds up.
- The first version showed a template's text, `SELECT  $1  AS own`, with the template's padding. It now normalizes
  the client's text when all of that is known.

## Cost

One node under the unthrottled reserved basket mix, with 800 of 2,000 sessions through a gateway, on 8 cores
of a machine with a load of 110. Shares of the node's samples in `perf record`, in two runs each:

| Part | f3986f7, % | With accounting, % |
|---|---|---|
| Sampler thread | 0 | 0.18, 0.24 |
| Statement statistics | 0 | 0.33, 0.32 |
| Commit histogram, phases and rings | 0.03, 0.04 | 0.16, 0.13 |
| Finding and switching the current task | 0.08, 0.05 | 0.09, 0.09 |
| All clock reads | 1.52, 1.41 | 1.78, 1.49 |

The sum grows by about 0.9%. That omits inlined stores and effects on caches.

Running both binaries at once on the same four cores did not resolve the difference. The ratios of CPU time per
transaction were 0.92, 0.97, 1.02, 1.02, 1.03 and 1.14 at 8,000/s, and 1.01, 1.02, 1.03 and 1.07 unthrottled, with a
load of 65-110.

The same profiles had 5-8% in the `statistics` thread and 3-6% in the I/O pool, on both binaries, while the young
tables grew.
