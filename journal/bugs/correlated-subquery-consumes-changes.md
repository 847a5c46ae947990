# Bug: correlated subquery consumes changes

`pg_logical_slot_get_changes` in the `FROM` of a correlated or lateral subquery returned changes only for the
first outer row, and consumed the rest.

Found on the release build of 0.2.0 by an independent tester of the slots (a model) and an independent tester of
connectors (a model).

**Cause.** Each scan of a function called it again.

**Fix.** `planner/stored_scans.cc` finds the volatile functions that can be scanned again with the same
arguments. Their first scan stores all rows, which spill to disk. The rows are discarded when a subquery starts
that receives an argument from its direct parent, which is when PostgreSQL discards them.

**Test.** `test_every_consumed_change_is_returned` and `test_call_counts_match_postgresql` in
`tests/integration/test_volatile_calls.py`.

**Cost.** Such a function is read to its end before its first row is used. One that is scanned only once still
streams. The functions of one `ROWS FROM` are stored together, where PostgreSQL stores each by itself.

[slot-consumption.md](../slot-consumption.md) replaces this with a refusal, and names the current tests.
