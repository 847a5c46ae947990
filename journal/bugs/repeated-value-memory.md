# Bug: repeated value memory

A row with 100 references to one 10 MB value, or an `ARRAY` of many values below 64 KiB, took more than 1 GiB.

Found on the release build of 0.2.0 by an independent tester of queries (a model).

**Cause.** Rows and keys were encoded, and array elements collected, before any check.

**Fix.** The row encoder checks the size of the further copies of a shared value. A stored row has none, so it
stays readable and writable with any budget. The keys of sorts, groups and joins, and the elements of an array,
are checked as they grow.

**Test.** The cases `inserted row` to `list` in `tests/integration/test_expansion_limits.py`.
