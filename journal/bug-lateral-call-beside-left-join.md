# Bug: lateral call beside left join

`pg_replication_slots s LEFT JOIN LATERAL pg_logical_slot_get_changes(s.slot_name, NULL, NULL) x ON true JOIN
consumers c USING (slot_name) WHERE c.slot_name = 'a'` discarded the changes of other slots. So did a `LEFT JOIN
consumers` after the call. 0.2.0 has the bug too.

Found by an independent tester of the query fixes (a model).

**Cause.** Only inner joins are reordered, so the call ran before the join that removes its rows.

**Fix, partial.** A `LEFT JOIN` after a volatile item becomes an inner join if `WHERE` compares one of its columns.
An inner join on a unique key moves before the `LEFT JOIN` of a volatile item. Other inner joins stay, because
they could repeat the call, and so do joins outside a subquery. `docs/query-execution.md` lists these cases.

**Test.** `test_lateral_call_drops_only_the_selected_slots` in `tests/integration/test_volatile_calls.py`.
