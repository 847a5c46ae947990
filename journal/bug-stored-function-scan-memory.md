# Bug: stored function scans exceed the budget

A statement with 150 volatile function scans of a 10 MB value reached 553 MiB with a `memory_budget` of 256 MiB,
and got 53200. Release 0.2.0 answered it with 56 MiB.

Found by an independent tester of the query fixes (a model). The likely cause is that such a scan now stores its
rows, so that a rescan does not repeat the call.

The bug is open. The case `stored-function-scan-memory` in `tests/known_issues` shows it.
