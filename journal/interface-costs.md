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

## What remains slower than PostgreSQL

RocksDB's `Next` is 53% of `count(*)`, which alone exceeds PostgreSQL's whole scan, and PostgreSQL
also scans in parallel. A large COPY in pays for a lock table entry on the primary and a memtable
insertion on each node, per row. Closing either gap needs a change in storage.
