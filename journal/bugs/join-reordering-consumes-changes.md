# Bug: join reordering consumes changes

A lateral `pg_logical_slot_get_changes(s.slot_name, ...)` ran once for each row of another table that the
planner had joined first, so changes were consumed and not returned.

Found on the release build of 0.2.0 by an independent tester of connectors (a model).

**Cause.** The join order ignored volatility.

**Fix.** The table that a volatile lateral item reads now starts the join, so later joins repeat each of its
rows only consecutively. If other tables are joined before the item, its result is stored until that row
changes. Calling it directly after that table would have been simpler, but would drop or consume slots that a
join condition excludes.

**Test.** `test_every_consumed_change_is_returned` in `tests/integration/test_volatile_calls.py`.

**Cost.** Such a join cannot start with a table that has a better index. An item that reads two tables which
only a third one connects, or the right side of a `LEFT JOIN`, still runs for each joined row, as it can in
PostgreSQL.

[slot-consumption.md](../slot-consumption.md) replaces this with a refusal, and names the current tests.
