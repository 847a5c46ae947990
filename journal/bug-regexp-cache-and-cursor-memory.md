# Bug: regexp cache and cursor memory

The memory budget omitted each thread's cache of 32 regular expressions of up to 8 MiB, and the buffers of
suspended cursors.

Listed by a review (a model) of the project's manual, journal and earlier work.

**Cause.** RE2 caches automaton states up to its `max_mem`, which was 8 MiB for every pattern.

**Fix.** A pattern gets the lowest of 256 KiB, 2 MiB and 8 MiB that suits its program. Each thread caches
patterns up to its share of a sixteenth of `memory_budget`, but at least 8 MiB.

**Test.** `test_cached_regular_expressions_share_a_limit` in `tests/integration/test_expansion_limits.py`.

**Cost.** A short pattern with thousands of states reaches RE2's slower search earlier.

**Still open.** The current row and the scan blocks of a suspended cursor are not charged.
Charging the row when a cursor is suspended was considered but not tried: a `FETCH` of a wide row would then get
53200 whenever other sessions hold the work memory, and the scan's blocks would remain uncharged.

With [external values](external-values.md), a cursor over rows of 4 MB keeps about 4 MB instead of 16 MB. The open
test therefore has 40 cursors, and its former 18 are `test_cursors_over_wide_rows_keep_no_scan_blocks`.
