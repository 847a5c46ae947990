# Tombstones of queues and truncations

Figures are CPU time of one node with `memory_budget = 256MB` and of PostgreSQL 18, one run each, from the
testing build on an 8-core machine with a load average of 40.

## Queues

A poll of an outbox starts before every consumed job. The range cache hides their tombstones while its page
survives, but five writes without a scan drop the page, and backward scans never use it. That one insert and one
poll in turn would show the fault was a wrong guess: the old code stayed at 0.55 ms per job for 17,000 jobs.
Bursts of six inserts show it at once.

Options:

- Compact files with many tombstones. Not built: that reaches neither the memtable nor the versions that an old
  snapshot holds.
- Keep one lower bound per index. Not built: a status index has one head per status, a priority queue one per
  priority, and a retried job resets the bound.
- Remember any key range that has no live key. Chosen (`storage/gap_cache.h`).

Three rules keep the number of gaps small without making a reader lose them:

- An insert cuts a gap in two, and nobody knows which part has the tombstones. Dividing a count between the
  parts fails on paper for a priority queue, whose inserts keep cutting the start of the next priority's gap. The
  next scan probes each part instead, for at most 16 entries.
- Gaps merge only with age, because a merged gap is useless to a snapshot that precedes its newest part.
- Two scans establish a gap. One would need a log of all inserts since its snapshot.

| 200,000 consumed jobs, status index, old snapshot, bursts of six | ms per job |
|---|---|
| Before | 11.0-14.6 |
| Gaps, after the first polls | 0.9-1.1 |
| Gaps, with 20 consumed jobs | 0.6-0.9 |
| PostgreSQL | 21-26 |

A snapshot that is older than a gap still steps over its tombstones, and so do the first two scans after a
restart and the part of a scan after its first 2 MiB.

## Truncations

Each `TRUNCATE` wrote a range tombstone per index. RocksDB 7.8 sorts all range tombstones of the memtable again
after each new one, and the row cache remembers only a few erased ranges before it drops its entries. Flushing
after every thousand would bound only the first cost, and was not built. A range of up to 512 keys is now erased
key by key. A cycle of five inserts and a `TRUNCATE` took 3.0 ms, and 3.5 ms by cycle 1,000. It now takes
1.3-1.6 ms up to cycle 10,000; PostgreSQL takes 2.6-3.3 ms.

## Purges

After a purge and a restart, a scan stepped over all tombstones in one job of the I/O pool, which no interrupt
reaches. Two changes, each for one of the symptoms:

- A job ends after 131,072 skipped entries. RocksDB reports where it stopped, and a new iterator continues there.
- A file that is at least half tombstones is marked for compaction. RocksDB's `CompactOnDeletionCollector` was
  rejected on paper: its window marks each flush of any workload that has a queue, which compacts level 0 eight
  times as often, and its ratio has no minimum count.

One node with `memory_budget = 2GB` deleted the first 6 of 12 million rows, and ran `SELECT min(id)`. One run each,
at a load average of about 100.

| When | Before | After |
|---|---|---|
| At once | 742 ms | 8 ms |
| After a restart, with `statement_timeout = 50` | 2,373 ms, not canceled | Canceled after 99 ms |
| 20 s and another restart later | 2,324 ms | 1 ms |
| Table files then, of 461 MB | 393 MB | 175 MB |

Tombstones in the memtable, or under half of a file in level 0, still wait for ordinary compaction.

## Small dropped tables

An erased range under 16 MiB was left to ordinary compactions. But storage ids are not reused, so nothing overlaps
such a range again, and table files of the [soak](soak.md)'s first round were still there in its fifth. RocksDB 7.8 prefers the
files that overlap least of the next level, which a range tombstone over real rows does not.

The collector now also marks a file that has a range tombstone. Idle files after the first three rounds went from 33, 51 and 67 MiB to
32, 32 and 30 MiB. The cost in compactions under other loads was not measured.

| Rejected, without building it | Why |
|---|---|
| Reclaiming every range | Each `TRUNCATE` would compact level 0 and the base level. For the same reason, files in level 0 get no mark. |
| Reclaiming small ranges once they add up | The stored list would grow, and each range would still be one such compaction |
| Marking at all times | Under an old snapshot, it would rewrite a large dropped table that is about to be unlinked. So no range is marked while the reclaimer has one. |
