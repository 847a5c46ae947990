# The cost of each client interface

## Problem

The first run of `bench.interfaces` (four nodes each, PostgreSQL 18, one repetition) had point
statements and decoding at or below PostgreSQL's CPU time, and these above it: COPY out in text
format 4.5x, a grouped table scan 3.1x, COPY in 1.6x to 2.7x.

## Method

The figures below are nanoseconds of server CPU per row on one node: the median and range of five
runs over 200,000 rows, alternating the old binary, the new one and PostgreSQL 18. Changes that were
built together were measured on statements that run only one of them. The machine was saturated by
other work, and a statement whose code had not changed measured 531 and 391, so differences below
25% mean little.

## COPY: search 16 bytes at a time

`append_copy_field` was 22% of COPY out, because it appended each byte separately. It and the reader
now find the prefix without special bytes with vector comparisons, and copy it at once.

| One 96-byte text column | Before | After | PostgreSQL |
|---|---|---|---|
| Out, text | 951 (770-962) | 506 (455-718) | 273 |
| Out, CSV | 767 (591-795) | 691 (674-722) | 309 |
| In, text | 4,218 (3,338-4,464) | 4,028 (2,915-4,534) | 710 |
| In, CSV | 3,469 (3,057-4,553) | 3,384 (2,920-3,811) | 776 |

That parsing made COPY in slow was a wrong guess. The profile has 59% in `try_lock_key`: one store
lookup and one lock table entry per row.

## Timestamps: no format strings, no calendar loop

Output spent its time in fmt's zero padding and in Abseil's day normalization, which iterates over
years. It now appends digits directly and uses `std::chrono`. Input no longer calls `strtol` and
`atof` on copies, or looks up the UTC zone. The output plugins use the same output function.

| One `timestamptz` column | Before | After | PostgreSQL |
|---|---|---|---|
| COPY out | 924 (722-1,183) | 601 (519-816) | 303 |
| COPY in | 3,972 (3,925-4,748) | 3,753 (3,590-4,261) | 532 |

## numeric: machine integers for up to 18 digits

Each operation converted its operands from text, and its result to text, through Boost's general
routines. Converting small values directly took `sum(price * quantity)` from 1,272 (1,080-1,405) to
947 (804-1,115). PostgreSQL takes 166; it stores digits in binary and has a dedicated accumulator.

## Value: 16 bytes instead of a std::variant

The variant's copy, move and destructor were out-of-line calls, and 11% of a scan's profile. `Value`
is now two words with a tag byte and its own reference count. The old binary also lacked two storage
changes, so only the last line isolates this one. This table and the next have nine runs.

| Statement | Before | After | PostgreSQL |
|---|---|---|---|
| COPY out, five columns | 1,036 (815-1,255) | 725 (587-943) | 629 |
| Filter and group | 800 (521-829) | 678 (374-747) | 288 |
| Arithmetic over `generate_series` | 317 (299-347) | 244 (226-255) | 245 |

## Scans: skip unused columns

The planner passes the columns that nothing reads, and the scan does not allocate their values. The
gain is small, because iterating over the store costs more than decoding.

| Statement | Before | After | PostgreSQL |
|---|---|---|---|
| `count(*)` | 607 (541-619) | 547 (474-567) | 105 |
| Filter and group | 678 (374-747) | 637 (384-707) | 288 |

## Tried and dropped

COPY parses a SELECT and an INSERT of its own. Taking their parse trees from the plan cache changed a
10-row COPY out from 28.0 to 26.4 us, and COPY in from 88 to 90 us: no measurable gain.

The benchmark first reported -37 KiB per idle session, because the nodes were still freeing memory
after the load. It now measures sessions first.

## Elapsed time on an idle machine

The remaining sections give elapsed time with four nodes on an idle 8-core VM, as the median and range
of three runs. The binaries ran one after the other, and that VM's speed varies by up to 1.6x. Scans are
in [range-cache.md](range-cache.md), sorts and joins in [query-memory.md](query-memory.md).

| Change | Measured on | Before | After |
|---|---|---|---|
| `numeric` of up to 18 characters in `__int128`, with a sum that formats only its result | Arithmetic on 100,000 rows, ms | 138 (94-186) | 55 (30-61) |
| Hash keys in an arena, rows in blocks | Hash join of 100,000 rows, ms | 198 (107-211) | 131 (86-149) |
| A hash join omits columns that only its key reads | The same | 111 (102-118) | 96 (94-100) |
| No store lookup for an insert into a known gap between keys | COPY in without its commit, us per row | 4.39 (4.21-4.74) | 3.77 (3.59-3.86) |
| Long scans read one chunk ahead on the I/O pool | COPY out of 1,100,000 rows, CSV, us per row | 1.09 (1.01-1.39) | 0.77 (0.72-0.79) |
| The same | Join of 1,300,000 rows, ms | 1,684 (1,682-1,740) | 1,168 (1,099-1,179) |
| The same | `count(*)` of 1,300,000 rows, ms | 645 (641-689) | 756 (756-809) |

Reading ahead loses where the executor has nothing to overlap with RocksDB. It stays, because snapshots
for consumers are COPY out.

These gained nothing that could be measured:

- A spill threshold of 1 MB, so that the lock table fits the CPU's cache: COPY in took 4.72 us per row.
- Reading the rows of a secondary index scan as point reads do, newest version first: 1.2 ms (1.2-1.7)
  before and 2.0 ms (1.0-2.3) after. It remains as the one code path of both.

Two changes followed profiles and were not timed alone. COPY's search for the line end stopped at the
first tab and went on byte by byte, a quarter of its parsing. `BEGIN` and `COMMIT` were parsed each time.

## What remains slower than PostgreSQL

Large loads are in [ordered-loads.md](ordered-loads.md). Spilling in the background was not built: a
failed spill would have to be undone across savepoints.

Scans that miss the range cache are in [parallel-readahead.md](parallel-readahead.md). In sysbench, the client
and the kernel's wakeups for 20 round trips take about half of the CPU time, which limits the ratio
while they share the servers' cores.
