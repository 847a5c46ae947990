# Bug: window calls disagree on order

Window functions that share a window can number its rows differently.

Found on the release build of 0.2.0 by an independent tester (a model). The suspected cause is in
`src/sql/planner/planner.cc`, `src/sql/executor/window.cc`.

The bug is open. The case `window-calls-disagree-on-order` in `tests/known_issues` shows it.
