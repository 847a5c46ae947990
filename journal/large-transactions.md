# Large transactions

## Problem

A transaction was one WAL record of at most 1 GiB, built in memory, with a lock table entry per row.
Its apply was one RocksDB batch, during which no other commit could finish.

## Designs

Only the chosen designs were built. The others were rejected on paper.

| Apply | Verdict |
|---|---|
| Ingest sorted files at the commit record | Ingestion stops writes and first flushes an overlapping memtable. Values also carry the commit LSN, which is unknown while the files are written. |
| Provisional versions in place, resolved by readers | No second write, but every value and every read of a small transaction pays for it, and outcomes must be kept until compaction has seen every key. |
| Reread the chunks from the WAL at the commit record | The rows cannot be visible before they are indexed, so later commits would wait for the whole transaction. |
| **Stage chunks under a key prefix, publish them as an overlay, drain it** | Writes existing tables twice. Without an overlay, a read pays one flag. The staged rows are checkpointed with everything else, so the redo LSN need not reach back to an open transaction; only slots do. |

| Row locks | Verdict |
|---|---|
| Escalate to a table or range lock | Blocks writers of rows in between. |
| **Move them into the spill's key index** | Exact. While a spill has locks, other writers in its key range pay one lookup. |

Loads into new storage use the same spill and log only at commit. Streaming them to the WAL as they
arrive would save one local write, but needs a second path with its own savepoint and level rules.

Lean chunks have statement order, not the net effect per key, so that the commit reads the spill
sequentially. A key's second write is logged whole, which keeps staging a blind write.

`CREATE INDEX CONCURRENTLY` needs neither a spill nor a second pass: once writers maintain the index,
short transactions add the old rows under shared row locks.

## Measurements

Four nodes on separate 4-core VMs, one run each; see docs/performance.md for the method.

| Change | Before | After |
|---|---|---|
| The whole feature, CPU time of a one-update, one-insert transaction without its commit (`-O1`, best of 200 rounds, 8 runs each) | 1.68-1.78 us in 6 runs, 2.6-2.7 us in 2 | 1.71-1.78 us in 4 runs, 2.6-2.8 us in 4 |
| Chunks of 64 KiB instead of 256 KiB, four in flight: orders during a `COPY`'s commit, p50 / maximum | 45 / 670 ms at 30 MB/s | 14 / 110 ms at 28 MB/s |
| The clients on the primary's VM instead of a fifth one: slowest order during the `COPY` statement / during its delivery | 1,253 / 806 ms | 25 / 133 ms |

The first row ran on a busy machine, hence its two modes. The second does not isolate the chunk size:
the order rate was also halved, to 1,000/s. In the third, the primary's CPU steal also fell, from up
to 21% to mostly under 3%.

Wrong guesses:

- The first run offered 5,000 orders/s over 32 sessions and reported a median of 83 s. These VMs served
  about 2,500/s that way, so the figure was the client's queue. The program now reports a baseline.
- The commit and the drain were expected to be the worst phases. With a remote client the worst were
  those that move bulk data over the orders' own network link, a tunnel in user space. An order holds
  its inventory row across a client round trip, so a slow link probably becomes a lock queue.

## Remaining costs

In a profile of the large `UPDATE`, about 60% of its CPU time rereads each scanned row by key after
locking it, and about 20% spills. The session waits for each spill instead of filling the next write set.

## Details of the implementation

The directory `spill/`: Temporary files of queries and large transactions, and a RocksDB that indexes each
transaction's keys. Startup removes them, so they have no format version.

A large transaction passes through four phases:

- **Statements.** Each time the changes and row locks in memory reach `transaction_spill_threshold`, they move
  to `spill/` in the primary's directory. An eighth of the node's work memory is also a threshold, and so is a
  shortage of it. Nothing enters the WAL yet, so an open transaction delays no slot creation.
- **`COMMIT`.** The changes enter the WAL in chunks of at most 512 entries or about 64 KiB, between other
  commits. Each node stages them in its row store. The chunks pause while the store's flushes or compactions
  are behind.
- **The commit record.** All changes become visible at once, as an overlay on the tables. `COMMIT` returns and
  releases the locks.
- **Afterwards.** Each node drains the overlay into the tables in the background. Reads of those tables are
  slower until then. With more than four overlays, a node drains more rows than it stages, which slows further
  large commits.

Rows of a table or index that the transaction itself created, truncated or rewrote are not staged and need no
drain.

Staged chunks and the drain's position are part of the row store, so a checkpoint, restart or reseed may happen
at any point.
