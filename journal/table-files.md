# Files per table, unlinking and Zstandard

## Problem

A load wrote about seven times its final size. `DROP` returned 15.7 GB after 165 s, because a compaction read the
whole table to discard it. Cold data used LZ4.

## Appends

A throwaway driver appended 400 MB of rows, 268 MB under LZ4, to RocksDB with the store's options divided by 256,
which models 100 GB. It waited for compactions throughout. Figures are MB written to table files, one run each.

| Applied LSN | Files end at tables | One table | Three tables | Three and a random index |
|---|---|---|---|---|
| Under the empty key | No | 701 | 972 | 1,499 |
| **Under the empty key** | **Yes** | 695 | 792 | 1,174 |
| Elsewhere, with all other keys of storage 0 | No | 268 | 925 | 1,389 |
| Elsewhere, with all other keys of storage 0 | Yes | 268 | 688 | 978 |
| Elsewhere, but a sequence's counter remains | Yes | 703 | | |

Cutting files at tables saves a fifth whenever several are written. Cutting even the smallest files saved 1% more,
and would give each small table a file in each level. A large table's first file still began with the small tables
before it, and `DROP` had to read it. Ending such a file at the minimum size too gave 686, 762 and 1,142.

**The applied LSN stays.** That it alone causes the rewrites was a wrong guess. Any second table or index, and any
key of storage 0 (sequences, statistics, commit times, staged chunks), makes a file of level 0 span the appended
rows too. All of storage 0 would have to move to an atomically flushed column family, which 0.3.0 cannot open. That
gains 13-17% beside other writes, and the full factor of 2.6 only for one table without an index on an otherwise
idle node. A column family per table, or ingestion, would avoid level 0 for every load. Neither was built.

## Unlinking

| Option | Outcome |
|---|---|
| A compaction filter that skips the range | Rejected on paper. Skipped files lose their pieces of the range tombstone, filters do not see merge operands below a snapshot, and no space returns before level 0 is rewritten. |
| `DeleteFilesInRanges`, then the former compaction for the shared files | Chosen |

RocksDB 7.8.3's source shows four hazards. The first two have tests that fail without their measure.

- It skips level 0, shared files and files under compaction, so patches can outlive their rows. A compaction that
  lacks the tombstone then failed with "Could not perform merge". The merge operator now writes an empty value,
  which the tombstone covers. 0.3.0 would still fail, so unlinking needs cluster version 4.
- Under an old snapshot, a compaction divides the tombstone among files inside the range. Removing one revived
  rows. The range is therefore split inside each newer file.
- It ignores snapshots and the memtable. The reclaimer waits for the snapshots and for a flush.
  `oldest-snapshot-sequence` is 0 without snapshots, but also with one of the empty store.
- `CompactRange` fixes its levels before it waits for running compactions. In the first test, one of those moved
  the table below them, and its space never returned. The reclaimer now measures again, and makes up to three passes.

A table of 3.5 million rows of 500 bytes, with an index and scattered updates, was dropped on one node with
`memory_budget = 512MB`. One run each, in separately loaded stores:

| Build | Table, MB | Load average | Time until 95% of its files are gone |
|---|---|---|---|
| Before | 1,748 | 53 | 20.3 s |
| After, also with Zstandard | 1,041 | 13 | 0.1 s |

Compactions read 204 MB to drop a table of 100 MB before, and 2-7 MB after. The time with 2 TB, or during a load,
was not measured. The tombstone can pull a file of the preceding table down through the levels, but only after the
unlinking.

The saved list of ranges first had no sequence numbers, so a range that a restart resumed was read as before. It now has
the sequence before each erasure, which is durable in the same batch as the tombstone. Deriving it at the start was
rejected: the list also has ranges of live rows that only need a compaction, and nothing else tells them apart.

## Zstandard

The same driver, with three tables and a random index. Reads are uncached by RocksDB, from tmpfs, on a loaded
machine, where their times varied by a quarter.

| Compression | Final size, MB | Written, MB | CPU, s | Read by key, us | Scan, ns per row |
|---|---|---|---|---|---|
| LZ4 | 278 | 1,174 | 31.4 | 14.6 | 453 |
| Zstandard at the bottom level | 166 | 1,338 | 39.1 | 18.6 | 661 |
| **Zstandard from the third level below level 0** | 175 | 1,205 | 36.7 | 21.0 | 603 |
| The same at level 3 instead of 1 | 176 | 1,209 | 38.2 | 25.0 | 586 |

`bottommost_compression` also applies to a small store, all of which is hot and at the bottom. The chosen form
leaves stores below about 5 GB as they were. It disables trivial moves out of level 0, which the applied LSN
prevents anyway. A standby that had written such files in a cluster of 0.3.0 returned to 0.3.0, and read the same
rows as its primary.
