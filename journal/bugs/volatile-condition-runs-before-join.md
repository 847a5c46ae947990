# Bug: volatile condition runs before join

`WHERE c.slot_name = 'a' AND pg_drop_replication_slot(s.slot_name)::text = ''` over a join of `c` and `s` dropped
every slot.

Found by an independent tester of the query fixes (a model), as a regression after 0.2.0.

**Cause.** The planner moved a volatile condition to the scan of its table. PostgreSQL does too, but first derives
`s.slot_name = 'a'` from the equalities.

**Fix.** A volatile condition follows the joins that can remove its rows, unless a volatile lateral item needs it
first. Its result is kept until the row that it reads changes, so a later join that repeats the row does not
repeat the call. Unlike in PostgreSQL, it does not run for a row that a join removes.

**Test.** `test_condition_drops_only_the_selected_slots` in `tests/integration/test_volatile_calls.py`.

**Other counts.** The same tester found that `sum(nextval(...)) BETWEEN 1 AND 6` evaluated the aggregate once,
where PostgreSQL does so for each bound. The binder had already replaced it with a variable when it tested for
volatility, and now also tests the aggregate and window calls that the operand has added. Two different windows
each evaluated an equal volatile key, and now share the first value. `test_call_counts_match_postgresql` has both.

That a volatile condition skips the rows which a join removes is deliberate. Running it at the scan, as PostgreSQL
does, was the cause of this bug.

`test_volatile_condition_runs_for_rows_that_a_join_removes` in `tests/known_issues` shows the difference.

[slot-consumption.md](../slot-consumption.md) replaces this with a refusal, and names the current tests.
