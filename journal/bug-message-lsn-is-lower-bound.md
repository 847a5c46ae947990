# Bug: message lsn is lower bound

A consumer can reach the LSN that a transactional `pg_logical_emit_message` returned before it has the message.

Listed by a review (a model) of the project's manual, journal and earlier work.

The bug is open. `test_transactional_message_has_the_returned_lsn` in `tests/known_issues` shows it.
