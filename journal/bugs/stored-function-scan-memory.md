# Bug: stored function scans exceed the budget

A statement with 150 volatile function scans of a 10 MB value reached 553 MiB with a `memory_budget` of 256 MiB,
and got 53200. Release 0.2.0 answered it with 56 MiB.

Found by an independent tester of the query fixes (a model).

**Cause.** Such a scan stores its rows, so that a rescan does not repeat the call. Its last block stayed in memory
whatever its size, and so did its last row in the statement's variables.

**Fix.** A large last block goes to the spill file, and the scan clears its variables at its end.

**Test.** `test_stored_scans_release_large_values` in `tests/integration/test_expansion_limits.py`.
