# Reading long scans in parallel

## Problem

Full scans beyond the range cache took 4.4x to 8.7x PostgreSQL's time. A count, a grouping and a sort
all took about as long, because each waited for one RocksDB iterator.

## Design

The rest of a long forward scan is divided into adjacent key ranges, each with its own iterator on the
scan's snapshot, and the session consumes them in order. The boundaries are extrapolated: the first and
last key of a chunk, read as numbers, give the distance that holds 512 KiB. Any increasing boundaries
give the right rows. A range that is too large continues serially, and after a nearly empty one the
next has no boundary, which skips a gap between keys. Bisection with `GetApproximateSizes` would not
depend on the key distribution, but needs dozens of calls per boundary. It was not built.

## Results

1,300,000 rows with consecutive integer keys, four nodes on an idle 8-core VM. The binaries alternated
on the same data, three times each. Other key distributions are tested but were not timed.

| Milliseconds | One chunk ahead | Parallel (c42a233) |
|---|---|---|
| `count(*)` | 380 (367-401) | 85 (78-91) |
| Filter and group | 405 (404-416) | 155 (152-156) |
| Sort with `LIMIT` | 400 (378-413) | 132 (130-134) |
| Join on a key | 550 (453-586) | 366 (335-372) |
| First `count(*)` after a restart, without the page cache (7a33c68) | 667 (655-679) | 667 (631-670) |

These follow a restart. Directly after its load, `bench.interfaces` measured 148 (113-155) for the count.

The first version took cores from commits. With 16 sessions updating another table beside one that
repeats the count (about 26,000 commits/s without it):

| Jobs during writes | Commits/s | Old binary in that run | Count, ms (old: about 460) |
|---|---|---|---|
| 6, as without writes | 17,403 (16,751-17,579) | 25,732 (25,577-25,928) | 108 (79-140) |
| 2 after any write since the snapshot (7a33c68) | 23,403 (23,140-23,563) | The same | 259 (212-278) |
| 1 above 2,000 written keys/s (chosen) | 25,289 (24,370-25,872) | 26,005 (24,951-26,152) | 406 (329-456) |

Commits are the main job, so a busy node gives up the gain. The threshold is not tuned, and the effect
on concurrent point reads was not measured.

## Tried and dropped

Each was switched off alone in one binary.

| Change | Count, with and without | Filter and group | Sort with `LIMIT` |
|---|---|---|---|
| No copy into pages while the range cache is full | 88, 81 | 139, 148 | 117, 128 |
| Prefetching the chunk that another core wrote | 88, 84 | 139, 136 | 117, 119 |
| `fill_cache = false` | 88, 88 | 139, 138 | 117, 119 |

The first gained up to 9% and lost as much on the count, for a second mode in the caching iterator.

## What remains

The executor had one thread until [parallel-queries.md](parallel-queries.md). In the join, the hash table's
probe and the copy of the matched row are 43% of the session's CPU time.

COPY out directly after a load did not gain: 0.84 (0.83-0.95) us per row before and 0.80 (0.79-1.05)
after, in consecutive runs, against 0.33 for later ones in CSV. Draining the staged rows, flushes and
compactions are 63% of the primary's CPU time meanwhile, and the three standbys share its cores.

In a large COPY in, the I/O pool works for 0.41 of 2.31 us per row. Overlapping all of that would gain
18%, and still leave it slower than PostgreSQL. It was not built.

## Details of the implementation

After 2 MiB from RocksDB, a forward scan reads up to eight key ranges ahead, with 800 KiB of work memory each.
All scans together use up to three quarters of the cores for this, or an eighth while the node writes more
than 2,000 keys per second.
