# Bug: first client aborts node at thread limit

At the limit on threads, a node's first client aborts it. A switchover can abort all standbys in this way.

Found by an independent tester of the recovery fixes (a model). By reading, the session loop starts its first
thread only in `ClientListener::start_client`.

The bug is open. `test_first_client_at_the_limit_on_threads_aborts_no_node` in `tests/known_issues` shows it.
