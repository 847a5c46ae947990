# Bug: lateral call beside left join

`pg_replication_slots s LEFT JOIN LATERAL pg_logical_slot_get_changes(s.slot_name, NULL, NULL) x ON true JOIN
consumers c USING (slot_name) WHERE c.slot_name = 'a'` discarded the changes of other slots. So did a `LEFT JOIN
consumers` after the call. 0.2.0 has the bug too.

Found by an independent tester of the query fixes (a model).

**Cause.** Only inner joins are reordered, so the call ran before the join that removes its rows.

**Fix.** In a join with a volatile lateral item, the planner orders the nullable side of an outer join like any
other input that depends on earlier ones, so the call comes last and its result is stored. The rewriter merges a
plain subquery with such an item into its parent. A second table with a call of its own is joined with that call
first, where a cross join had repeated the call. An earlier attempt rewrote only two shapes of `LEFT JOIN`.

**Cost.** The second table's joined rows are hashed, so they must fit in memory.

**Test.** `test_lateral_call_drops_only_the_selected_slots`, `test_condition_drops_only_the_selected_slots` and
`test_every_consumed_change_is_returned` in `tests/integration/test_volatile_calls.py`.

## Joins outside a view

`changes JOIN consumers USING (slot_name)` still consumed every slot, because a view is never merged. And merging
a subquery let an outer expression fail on a row that its lateral item removes, which 0.2.0 did not. A tester of
the fix (a model) found that.

**Fix.** A subquery is merged only if nothing outside can fail, or if a volatile condition reads it.
`planner/join_prefilter.cc` instead gives each enclosed slot call an `EXISTS` over a copy of the enclosing joins,
without the parts that need the call's rows. Errors in the copy are ignored, so the original plan decides them.

**Cost.** The copy runs once for each call. That would be quadratic for a `nextval` on each row of a large table,
so only the slot and backend functions get one.

**Test.** `test_join_outside_a_view_limits_the_consumed_slots` and
`test_outer_query_does_not_fail_on_a_row_that_a_lateral_call_removes`. In one run, 6,000 random joins over 16 such
views gave the same rows as over stored copies of the views.

A tester of this fix (a model) found that a lateral subquery over such a view consumed the slots of all outer rows in
its first run, since the copy had its own scan of the outer table. It now reads the current outer row
(`test_each_run_of_a_lateral_view_consumes_only_its_own_slot`).

## Select lists and subqueries with side effects

That tester also found that excluded slots were consumed by a call in a scalar subquery of a view's select list, and
by a join with a locking or volatile subquery inside a subquery that is correlated or has a `LIMIT`.

**Cause.** Only `FROM` items got a copy of the joins. The copy omitted a subquery with side effects unless its
query ran once, and ignored the outer row in a locking query, in `EXISTS` and in a nested lateral subquery.

**Fix.** A `FROM` item of one row stands for the select list's calls, and gets the copy. The statement and the copy
share the stored rows of any subquery with side effects that reads only outer rows. One that reads its own `FROM`
list is copied without the side effects. That copy can have more rows, so a condition on its columns gets 0A000.

**Cost.** An uncorrelated volatile subquery beside such a view no longer runs again for each outer row. The 0A000
also refuses statements that happened to exclude no slot, and some that PostgreSQL runs without a loss.

**Test.** `test_each_run_of_a_correlated_subquery_consumes_only_its_own_slot`, and new cases of the two tests above
and of `test_volatile_condition_outside_a_view_consumes_no_slot`. In one run of 3,000 random joins over 9 views,
compared with a stored copy of the view, no correct result became wrong.

**Still open.** A volatile condition or a lock inside a lateral subquery cannot run before the view's call, so it
does not limit it. PostgreSQL 18 consumed all slots there too. A case of `test_query_returns_expected_value` shows it.

## Forms that PostgreSQL shares

These are the slots that PostgreSQL 18 consumed with its default planner settings, of slots `a`, `b` and `c`, if
`consumers` lists only `a`.

| Form | PostgreSQL | Before | Now |
|---|---|---|---|
| A simple view `JOIN consumers`, or a subquery condition on its computed column | a | all | a |
| A sorted, grouped or `UNION` view `JOIN consumers`, or with `IN (SELECT ... FROM consumers)` | all | all | a |
| A sorted or `UNION` view with `= (SELECT ...)` that has a nested subquery | a | all | a |
| `consumers LEFT JOIN` a view, or a join with the call | all | all | a |
| `consumers FULL JOIN` a view, with a condition on `consumers` | all | all | a |

Two aliases of `pg_replication_slots` that each have a call, joined on `plugin` with one and two slots, repeat a
call in PostgreSQL too. Each system returned 9 of 18 rows for one order of the aliases, and all for the other,
though not for the same order. That form is unchanged.

[slot-consumption.md](../slot-consumption.md) replaces this with a refusal, and names the current tests.
