# Bug: the search example stays on a silent node

Found on the release build of 0.2.0 by an independent tester of the connectors (a model). After SIGSTOP of its
node, `examples/search_index.py` never followed the failover. A binary logical message also ended it.

Cause: the driver's `consume_stream` has no timeout. Fix: the example requests a reply after a second of
silence and reconnects if none comes, sets `connect_timeout`, and tolerates invalid UTF-8. During the initial
copy, a request may wait long for a lock, so the example probes its node with a new connection after each second
of silence, and starts again if that fails. The one round trip of `START_REPLICATION` still has no timeout.

Tests: `test_example_leaves_a_silent_node` and `test_example_leaves_a_node_that_falls_silent_during_its_copy` in
`tests/clients/test_search_index_example.py`.

An independent tester of the fix (a model) found that a probe which gets "too many clients" restarts the copy.

The example has since moved to a backfill slot, which removed the copy and its probe. No command waits for a lock any
more, so a timer that shuts the socket down now bounds them all, `START_REPLICATION` included: psycopg2 refuses that
command while a wait callback is set. `test_example_leaves_a_node_that_does_not_answer` covers it.
