# Bug: partial pipeline hangs

A gateway session hangs if the primary crashes during a simple query that follows extended messages without
Sync. Release 0.2.0 gave 08007.

Found by an independent tester of the session fixes (a model). By reading, the error is raised at an answered
Bind, so the query is skipped until a Sync.

The bug is open. `test_partly_answered_query_after_extended_messages_ends` in `tests/known_issues` shows it.
