# Withdrawn work

Commit 2f34b4c holds work that followed 0.2.0 (7fb19a9): reservable columns, subscriptions, point-in-time
recovery, a background scan of the files, speed work and restructuring. It is unfinished and never passed CI:
a table file that a test deleted on a running standby was not repaired, for a reason that is still unknown.
The owner then asked for bug fixes only, so f3cb858 restored the tree of 0.2.0.

That commit also has fixes for bugs of 0.2.0, such as an older slot that loses a row when another slot is
created after a publication change. None has been ported yet.

Commits 0ae9ab4 (backups, seeds and commands) and 475e320 (transactions and statements) hold draft
fixes for bugs of 0.2.0. They are not in the tree, because they have passed neither CI nor a review.
Each is the tree of 0.2.0 with its fixes and their tests: `git diff 7fb19a9 COMMIT` shows them.
