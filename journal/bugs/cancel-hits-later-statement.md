# Bug: cancel hits later statement

**Found by** an independent tester of the sessions (a model), on release 0.2.0.

**Symptom.** Through a relay, a completed cancel request cancelled a later statement.

**Cause.** The relay closed the request's connection once it had queued the request.

**Fix.** It waits until the nodes that have its sessions have handled the request, or their links have failed.

**Test.** `test_cancel_request_ends_when_the_node_has_handled_it` in `tests/integration/test_link_failures.py`.

**Cost.** A cancel request waits for a paused node, as a direct one does.
