# Bug: ON condition runs before cheaper guard

`ON reference::int > 0 WHERE length(reference) = 1` got 22P02, and a volatile condition ran before `LIKE 'a%'`.
`b = ANY (ARRAY[coalesce(1, 0), 2])` and `b <> -1` did not guard a division (the latter also in 0.2.0).

Found by an independent tester of the query fixes (a model), as a regression after 0.2.0.

**Cause.** `ON` always came before `WHERE`, and the estimate of PostgreSQL's cost miscounted casts and uncorrelated
subqueries. Arrays and negated literals counted as fallible.

**Fix.** The two clauses are merged by the corrected cost, and each keeps its own order. Guards can contain arrays
and negative literals.

**Test.** `tests/integration/sql_cases/condition_order.sql` and `test_condition_drops_only_the_selected_slots`.
