# Bug: volatile filter after lateral call

A query that advanced or dropped slots in a lateral call did so for all slots if its filter was volatile, as one
with `pg_current_wal_lsn()` is.

Found on the release build of 0.2.0 by an independent tester of the slots (a model).

**Cause.** The planner kept every volatile condition until all inputs were joined.

**Fix.** A volatile condition runs before a volatile lateral item if the inputs that it reads are joined. One that
reads no input still runs for each joined row. Two related orders had the same effect: a volatile lateral item
could be joined before a table that removes its rows, and a volatile condition ran before a cheaper one that was
written after it. Both now come later.

**Test.** `test_lateral_call_drops_only_the_selected_slots` and `test_call_counts_match_postgresql` in
`tests/integration/test_volatile_calls.py`. `test_planner_uses_the_index` relied on the old order of conditions,
and now uses a volatile condition that no other is cheaper than.

A filter outside a subquery or view is [another bug](outer-condition-consumes-changes.md).
