# External values

## Problem

`UPDATE t SET n = n + 1` beside a 100 KB `jsonb` wrote 20 bytes of lean WAL and 100,045 of rich WAL, because a
rich update logs the old row. PostgreSQL writes 262. Attaching a consumer could therefore multiply the WAL by
5,000. `SELECT sum(n)` also read every document, because a row is one value of the store. PostgreSQL avoids
both with TOAST, and sends consumers a placeholder for an unchanged value. Our manual promises whole rows.

## Options

A RocksDB 7.8 prototype (commit "Compare three layouts of wide rows") has 2,000 rows with a document of random
hexadecimal digits, fully compacted, and a 64 MiB cache. The figures are CPU times on a shared 8-core VM: the
range of three runs for 100 KB, and one run for 4 KB. The prototype has no WAL, so that column is the size of
the document as each option would log it, and for the last option the server's measured record.

| Option | Rich WAL | Scan of `n` | Read of `n` | Read of the row | 4 KB: scan, `n`, row |
|---|---|---|---|---|---|
| Inline | 100 KB | 62-74 ms | 19-24 µs | 19-26 µs | 6.9 ms, 3.0 µs, 2.9 µs |
| Inline, LZ4 on the old row | 100 KB, 45-49 µs | as inline | | | |
| Inline, Zstandard 1 on the old row | 50 KB, 202-258 µs | as inline | | | |
| RocksDB's blob files | 100 KB | 221-234 ms | 83-84 µs | 81-83 µs | 7.1 ms, 3.7 µs, 3.7 µs |
| **An immutable value under its own key** | 52 bytes | 0.46-0.56 ms | 1.6-2.4 µs | 24-37 µs | 0.34 ms, 1.5 µs, 4.7 µs |

Blob files separate whole rows, not columns, so they help compaction and nothing else here. Two more options
were rejected on paper:

- **A reference to the WAL record that last had the value.** It needs no reclamation, but the first update of
  each row after each slot's creation must log the value again, and slots are created hundreds of times a day.
  Reads stay as they are.
- **Decoding from a store snapshot.** The decoder would need one snapshot for each transaction. Snapshots do not
  survive a restart, and are not in a seed.

## Design

**Ownership.** A value belongs to one field of one row; a copy to another row or column gets a new value. There
are no reference counts, and so no locks on values. A key update keeps its references. An assigned value that
equals the old one keeps the reference too, because ORMs assign every column; the checksum in the reference
spares the comparison for the others. An identifier is the term and a counter in memory. A WAL-reserved counter
would make an `INSERT` wait for a quorum at the start of each range.

**Reads.** The first plan was to load the columns that the planner marks as used. That still reads every document
for `SELECT * ... WHERE n = 5`, and the mask has only 64 columns. Instead a `Value` loads its contents at the
first `get_bytes` or `get_array`, in the branch that used to throw for a wrong kind, so other values pay nothing
and no operator can forget to load. Only the sort knows about references, so that `ORDER BY ... LIMIT` reads
just its result. An update skips the indexes whose columns are unchanged, or an index on `document->>'x'` would
read the document twice.

A read tries the newest state and then its snapshot. Under early lock release, a locked row can refer to a value
that is not applied yet. A statement that uses that value waits for the commit; `n = n + 1` does not.

**Reclamation.** The commit that retires a value is the last one whose WAL refers to it. Each node queues the
value in its store under that LSN, and erases it when its own slots are past. The queue is written in the same
batches as the rows, so recovery, seeds and backups need no code for it.

- The limit is `confirmed_lsn`, not `restart_lsn`. The latter stays at the last delivered transaction, so an idle
  consumer would keep a truncated table's values forever.
- A cluster slot's advance is applied before the erasure, so no state of the store has the erasure without it. A
  local slot counts with the position in its file.
- Snapshots are not part of the limit. Including them would be simpler, but a long report would then keep every
  version of a busy document, where RocksDB keeps one.
- A consumer keeps its current transaction's values for 30 s after its slot is invalidated, as it keeps chunks.
- The values of a chunked transaction are not staged, and so are written once. Each chunk records what it added
  and retired; the commit or abort selects one list.
- Tombstones are too small to trigger compactions, so a checkpoint requests them.

Retained values cannot grow the disk by themselves: each new value passes through the WAL, which
`max_slot_wal_keep_size` and the disk reserve limit. They do not count toward that setting, or one `DROP TABLE`
would invalidate every healthy slot. On a full disk, however, a `DROP TABLE` must free space, so a slot that then
keeps 32 MiB of values for 15 s is invalidated.

A record of 1 MB can now decode to gigabytes. The decoder therefore returns after each 256 KiB of values, as it
does after each chunk, and the existing limits on a consumer's memory apply.

## Results

One node of the `testing` build (`-O1`) with `memory_budget = 256MB`, 2,000 rows, and one session that runs three
scans after a checkpoint and then 4,000 updates. Walshift and PostgreSQL 18 ran alternately, four times each, and
the old code once, on a VM with a load average of 15 to 55. Times are the CPU of the whole node, but of only the
session's backend in PostgreSQL.

| | Inline | External | PostgreSQL 18 |
|---|---|---|---|
| Rich WAL of an update, 100 KB | 100,045 B | 52 B | 262-335 B |
| Rich update, 100 KB | 1.35 ms | 0.35, 0.39, 0.41, 1.06 ms | 0.57, 0.43, 0.27, 0.48 ms |
| Lean update, 100 KB | 1.15 ms | 0.41, 0.47, 0.57, 0.94 ms | 0.56, 0.28, 0.31, 0.72 ms |
| `sum(n)`, 100 KB | 164 ms | 0.76, 1.36, 2.18, 0.84 ms | 0.48, 0.58, 0.91, 0.51 ms |
| `sum(n)`, 10 KB | 26 ms | 1.81, 0.73, 1.00, 0.94 ms | 0.46, 0.75, 0.66, 0.51 ms |

An update now costs what a commit costs: that of a narrow row took 0.96 ms just before the last run. The scans
miss the target of 1.5 times PostgreSQL's because of the first, which reads the rows from new table files (1.2-2.8
ms against 0.7-1.4 ms). Later scans take 0.11-0.18 ms against 0.18-0.34 ms.

A narrow row's update walks its old fields to look for references, which is 1.2% of a bulk update's profile. With
one index, skipping it saves 2.3%.

## Costs and limits

- A scan that uses every medium value does a lookup for each. `d LIKE '%xyz%'` over 20,000 values of 3 KB took
  216-275 ms of CPU, against 57 ms inline and 125-146 ms in PostgreSQL 18. A quarter of it is the row cache. An
  iterator over the values would help only where they are in key order and all are used, and was not built.
- That cost sets the threshold at 2,000 bytes, close to PostgreSQL's. A smaller row, and any number of fields
  below 256 bytes, are still logged whole in rich mode.
- A join, window or `DISTINCT` that spills packs the contents of its rows' values.
- A transaction copies the values that it wrote itself whenever it reads their column.
- A dropped column's values stay until their row is updated or deleted, or the table is rewritten.

## Details of the implementation

An external value has its own key. Such a value is immutable. The row and the WAL's old rows hold a reference:
the term and number that identify it, its size, a checksum and whether it is an array.

A commit has an entry for each value that it adds, and for each that it retires by replacing or deleting it.
Each node erases a retired value, or those of a dropped table, once its slots have durably confirmed that
commit (`src/transaction/apply/value_reclaimer.h`). A checkpoint starts a compaction when a third of a table's
values, and at least 16 MiB, are erased.
