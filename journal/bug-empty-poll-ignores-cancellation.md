# Bug: a statement ignores cancellation after an empty poll

Found by an independent tester of histories (a model). After `pg_logical_slot_get_changes` had found nothing, its
statement waited for a row lock beyond `statement_timeout` and cancel requests, and committed.

Cause: every immediate advance disabled cancellation for the rest of the statement, so that an error means that
the slot is unchanged. An empty poll consumes nothing, so it does not need that.

Fix: only `pg_replication_slot_advance` disables it. Cost: none.

Test: `test_statement_is_cancelled_after_an_empty_poll` in `tests/integration/test_late_slot_commands.py`.

Open: a statement that has created, advanced or dropped a slot still ignores cancellation in a later wait.
Otherwise a creation could get 57014 and leave its slot. `pg_terminate_backend` ends it.
