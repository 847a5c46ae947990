# Costs that grew with something else

Each case ran at two sizes, a factor of ten apart, which showed the growth. Figures are milliseconds of CPU time
at the larger size, measured as in [tombstones.md](tombstones.md).

| Case | Before | After | PostgreSQL 18 |
|---|---|---|---|
| `NOT IN` with 2,000 values, 100,000 rows just loaded | 7,583 | 66 | 17 |
| `ROWS 1000 PRECEDING`, 50,000 rows | 2,048 | 32 | 34 |
| Frames up to `UNBOUNDED FOLLOWING`, 20,000 rows | 5,966 | 12 | 11 |
| Each element of a `jsonb` array of 5,000, by subscript | 2,636 | 228 | 263 |
| A field after a member of 22 kB, 1,000 rows | 225 | 44 | 15 |
| 100 inserts beside 200 open transactions of 2,000 rows | 33 | 3.9 | 1.3 |

**`NOT IN`** was documented as hashed, but the planner did not recognize its double negation.

**Window frames.** Inverse transition functions, PostgreSQL's method, would need new code in each accumulator and
cannot serve `min` and `max`. Merging a suffix with a tail reuses the merge of parallel aggregation. Sums of
floats still restart, because their rounding must equal PostgreSQL's.

**JSON.** A stored offset table would make a subscript constant, but changes the format of stored values.
PostgreSQL is linear too, since it decompresses the value for each call. Skipping valid text with vector
instructions gives the figures above. Visiting only top-level commas, and stopping a `jsonb` lookup at its key,
then gave 120 for the subscripts and 61 for the field, which is no gain for the latter.

**Spilled locks.** A shared hash table of all spilled keys would be exact, but grows without bound. A Bloom filter
per spill would still cost a cache miss for each. The filters of 64 spills are therefore interleaved. A spill with
millions of keys saturates its filter, and is then looked up for every lock, as before.

**A transaction's own spill** got a growing Bloom filter too, which took a load of 500,000 rows with two random
keys from 20.3 to 13.5 s (PostgreSQL: 5.8 s). Spilled upserts and cascades also remain 2 to 7 times as expensive
as PostgreSQL's. The profile of a cascade is flat: `memcmp` has 14%, and no other function 5%.
