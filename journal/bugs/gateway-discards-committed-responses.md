# Bug: gateway discards committed responses

**Found by** an independent tester of the sessions (a model), on release 0.2.0.

**Symptom.** In a switchover, a gateway gave 08007 for commits whose responses the healthy former primary had, or
would have sent.

**Cause.** The relay left after 200 ms, also with unread output, and also after a commit whose response is not in
the log.

**Fix.** The 200 ms count from the node's last output, and do not run while the client is behind. The relay stays
if a probe reports such a commit. It still leaves a paused or partitioned node as early as before.

**Test.** `test_gateway_waits_for_responses_that_only_the_former_primary_has` in
`tests/integration/test_former_primaries.py`.
