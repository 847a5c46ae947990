# Withdrawn work

Commit 2f34b4c holds work that followed 0.2.0 (7fb19a9): reservable columns, subscriptions, point-in-time
recovery, a background scan of the files, speed work and restructuring. It is unfinished and never passed CI:
a table file that a test deleted on a running standby was not repaired. The owner then asked for bug fixes
only, so f3cb858 restored the tree of 0.2.0.

That commit also has fixes for bugs of 0.2.0. Where one was ported, the bug's file says so, as for
[the publications of older slots](bug-slot-creation-changes-publications.md).
