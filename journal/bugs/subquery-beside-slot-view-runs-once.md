# Bug: a volatile subquery beside a view of slots runs once

Found by an independent tester of the planner's fixes (a model). 161e712 caused it, so no release has it. In a correlated
subquery that joined a view with a slot function, `(SELECT nextval('s'))` gave each outer row the same value.

Cause: the statement and the query that limits the slot calls share such a subquery's rows, and kept them for the whole
statement unless the subquery itself was correlated.

Fix: each run of a correlated query discards them, unless they are locked rows, as for other stored subqueries.

Test: `test_volatile_subquery_beside_a_view_runs_for_each_outer_row` in `tests/integration/test_volatile_calls.py`.

Open: an independent tester of this fix (a model) found that the subquery now also runs again in a plain `EXISTS` or
`LATERAL`, as in 0.2.0 but not in PostgreSQL. `find_owner` lacks the exception of `is_merged_query`. The fix stays,
because duplicate values are worse.

[slot-consumption.md](../slot-consumption.md) replaces this with a refusal, and names the current tests.
