# Bug: rollback fails after abort

**Found by** an independent tester of the session fixes (a model).

**Symptom.** If the primary aborted during a gateway session's `ROLLBACK` or `COMMIT`, the session stayed in a
failed block. With two pipelined requests, it ended with 08006. Release 0.2.0 did not have this bug.

**Cause.** The next primary failed the first message of input that may have crashed a primary, whatever it was.
Since that could be a `BEGIN`, it had to end a session with more input.

**Fix.** That input is now processed, and each statement in it gets 40001 before it is planned or bound, except
for transaction control. A cancel request during a move likewise fails the first statement that is not transaction
control, so it no longer ends a pipeline's session.

**Test.** `test_abort_of_the_primary_fails_statements_but_not_transaction_control` in
`tests/integration/test_interrupted_requests.py`.

**Cost.** Such input is parsed again. A crash there comes in the session's task, so its notice ends the session.

The first version repeated the requests of a 0.2.0 gateway, which does not say where its input ends, as a tester
of the fix (a model) found. The rule now covers such a session's first request
(`test_abort_of_the_primary_fails_the_request_of_an_old_gateway`).

A further tester (a model) showed that such a gateway still repeated a statement that followed a recovered
commit or a pipelined `BEGIN`. That has [its own fix](gateway-repeats-crashing-request.md).
