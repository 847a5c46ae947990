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

**Cost.** The second table's joined rows are hashed, so they must fit in memory. `docs/query-execution.md` lists
the joins that still do not limit the calls. As in PostgreSQL, an outer condition can fail on a row that a merged
subquery would have removed. A tester of the fix (a model) showed that with `ORDER BY random()`, so only a volatile
call with arguments makes a subquery merge.

**Test.** `test_lateral_call_drops_only_the_selected_slots`, `test_condition_drops_only_the_selected_slots` and
`test_every_consumed_change_is_returned` in `tests/integration/test_volatile_calls.py`.
