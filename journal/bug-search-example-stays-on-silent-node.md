# Bug: the search example stays on a silent node

Found on the release build of 0.2.0 by an independent tester of the connectors (a model). After SIGSTOP of its
node, `examples/search_index.py` never followed the failover. A binary logical message also ended it.

Cause: the driver's `consume_stream` has no timeout. Fix: the example requests a reply after a second of
silence and reconnects if none comes, sets `connect_timeout`, and tolerates invalid UTF-8. A node that hangs
during the initial copy still blocks it.

Test: `test_example_leaves_a_silent_node` in `tests/clients/test_search_index_example.py`.

`test_example_leaves_a_node_that_falls_silent_during_its_copy` in `tests/known_issues` shows the open case.
