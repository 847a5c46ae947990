# Bug: repeated call consumes changes

`SELECT (pg_logical_slot_get_changes(...)).lsn, (pg_logical_slot_get_changes(...)).data` returned NULL data and
consumed the slot.

Found on the release build of 0.2.0 by an independent tester of the slots (a model).

**Cause.** The binder merged equal set-returning calls only if they were not volatile.

**Fix.** It merges them all, and separates volatile ones again in the one case where PostgreSQL does: when each
call is a whole column. The first attempt failed for simple queries, whose literals become distinct parameters
for the plan cache. Such a statement now keeps its literals.

**Test.** `test_every_consumed_change_is_returned` and `test_call_counts_match_postgresql` in
`tests/integration/test_volatile_calls.py`.
