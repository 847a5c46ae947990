# Bug: first client aborts node at thread limit

**Found by** an independent tester of the recovery fixes (a model).

**Symptom.** At the limit on threads, a node's first client aborted it. A switchover could abort all standbys in
this way.

**Cause.** The session loop started its first thread at the first client, and a loop without any thread throws if
that fails.

**Fix.** The listener starts that thread when the node starts. The gateway's loop already did.

**Test.** `test_first_client_needs_no_new_thread` in `tests/integration/test_exhausted_resources.py`.
