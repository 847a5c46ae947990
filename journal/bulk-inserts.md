# Bulk inserts

`COPY FROM` parsed, locked and spilled each row on one thread. At the commit every node put it into the memtable under a
staging key, and later a second time under its own. That gave about 100 MB/s; the target is 400 MB/s beside 20,000
transactions/s ([earlier work](ordered-loads.md)).

## Making rows appear at once

Only the last design was built.

| Design | Verdict |
|---|---|
| Write files during the chunks, and ingest them at the commit record | A checkpoint, backup or reseed in between would have to carry files that are not in the store. An ingestion is durable before the memtable's earlier commits, so a crash would leave no state of the log. |
| Ingest under the staging prefix, and drain by ingestion | Writes everything twice, and a file of the drain would hide later updates of its keys |
| Ingest only into new storage | The usual load appends to a table that an earlier transaction created |
| **Ingest in place, with one LSN that snapshots hide until the commit** | Works because the keys are absent and locked. An abort has to erase them. |

[Large transactions](large-transactions.md) rejected provisional versions, because every read would pay for them. For
inserts that is not so: a hidden version replaces nothing. A point read tests one bit, and only a snapshot that has
hidden versions wraps its iterators. Three comparisons of a row's LSN with a snapshot's had to learn of them.

What could go wrong, and the measure against it:

- **A file is durable before the state that hides it.** The first file waits for a flush of the memtable. A first version
  flushed for every load, so many medium transactions would have filled level 0. Now a load may flush only after a
  memtable's size of blocks, and otherwise writes through the memtable, still without a drain.
- **An older snapshot does not know the LSN.** The file then gets a sequence number.
- **An undrained overlay erases the key, or the erasure of an aborted load reads it.** Both would act after the file has
  arrived, so such a block goes through replay's batch instead. Standbys decide that for themselves.
- **The transaction changes a row of its own block in new storage.** That write is staged too.
- **The caches have proved the range empty.** The commit and the abort report the range to the key filter, the range
  cache and the cache of gaps.

## The statement

The session only finds the ends of lines, and evaluates `nextval` in input order. Workers produce sorted blocks, which
are the form in the spill, in the WAL and in the ingester, so no later step encodes a row again. A worker stops at the
first row that fails or is unusual, and the session repeats the rest of that batch in the ordinary way. No error message
has a second implementation.

A block is also the lock of exactly its keys. After adding it, the session looks for its keys in the lock table, the
other spills and the store, which is one seek each for an append. A lock on the range would be simpler, but would block
other inserts into it.

Keys out of order are sorted and checked at the end. For a primary key that would reorder what consumers get, so it is
done only in lean mode.

## Wrong guesses

- **Ingested files are not compacted.** The manifest of the large run showed each file of the last level being rewritten
  alone. RocksDB 7.8 does that to clear a sequence number, whether or not the file has deletions. A file now gets one only
  while a snapshot precedes the load. Concurrent `INSERT ... SELECT` statements hold such snapshots, so the large run
  still paid. Hiding all later LSNs in every scan would end that, at a cost for each scanned row; not built.
- **The memtable is a harmless fallback.** On saturated cores it made RocksDB delay all writes for a moment, with three
  unflushed memtables. The ingester now waits for flushes first.
- **A lookup in a block costs one read.** The reader took the rest of an 8 KiB block for a sequential scan and read
  256 KiB. Loading a child table in random order after its parent took 20 s for 200,000 rows, against 7.9 s in 0.3.0.
  Blocks now start at 4 KiB and take one read.

## Where the time goes

Four nodes on one quiet 32-core VM with one disk, beside 20,000 transactions/s. One `COPY` of 800 MB in key order:

| | Statement | Commit | MB/s | Slowest order |
|---|---|---|---|---|
| Before, one run | 26.9 s | 12.8 s | 20 | 42 ms |
| After, three runs | 3.1-3.2 s | 5.4-5.5 s | 93 | 1,179-1,295 ms |
| After, without orders | 2.3 s | 5.8 s | 99 | |

The target of 400 MB/s is missed by a factor of four. The commit took 4.8-5.8 s in every case, with one session or four
and with or without orders, and without them the nodes used only 41 s of CPU time. So the shared disk is the probable limit: four
WALs and four sets of table files are over 5 GB, or about 1 GB/s. The disk itself was not measured. At that rate this
machine allows about 150 MB/s, and only if the statement overlapped the commit. The statement alone reaches 250-350 MB/s,
where the session's copies of the input are the largest cost.

**The orders fell behind during the commit.** Replay only copies a block, so block chunks were allowed 4 MiB ahead of other
commits. That was a wrong guess: at 150 MB/s, 4 MiB are 27 ms of WAL that each commit waits for, and 200 sessions then cannot
reach 20,000/s. They now have the window of all other chunks, with which the old code kept 42 ms. That change was not
measured, and slows the load.

Transactions of 10,000 rows do not spill, and gain nothing: 101 MB/s and 940 ms before, 87 MB/s and 2,425 ms after, in one run
each, with other changes to replay in between. Their records of 2 MB delay the orders in the same way.

## What stands in the way of 400 MB/s

With [pauses for the orders](bulk-pacing.md), one `COPY` loads 55 MB/s and four 95-109, and no order takes 200 ms.

- **The limit is the disk.** Four direct writers reached 2.2-2.5 GB/s on such a VM. The orders take 0.2 GB/s, and four nodes each write a
  row twice, so at most 270 MB/s fit. At 1.1 GB/s a sync already takes 4-5 ms, which is about all that 200 sessions can bear.
  On tmpfs, four `COPY`s loaded 158 MB/s instead of 114. The target needs a disk per node, or rows that bypass the WAL.
- **One `COPY` waits for round trips.** Its statement takes 3.1 s, and its commit 11.4 s: 256 KiB per 3.6 ms of sync, quorum and apply.
  With 16 chunks in flight it loaded 74 MB/s, but four such loads delayed orders by 300 ms. A window that all loads share was not built.
- **The statement does not overlap the commit,** which alone bounds one session at 260 MB/s.

## Billions of rows

In the run of 2 billion rows ([sizing](../docs/sizing.md#billions-of-rows)), the load took 2.1 µs of CPU time per row. The same
command with eight sessions on the quiet VM had 1.2 billion rows after 300 s, where its time limit ended it. `DELETE` cost 14-30 µs
per row in smaller runs, so a purge of billions needs partitions.
