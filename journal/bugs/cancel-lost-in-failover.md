# Bug: cancel lost in failover

**Found by** an independent tester of the sessions (a model), on release 0.2.0.

**Symptom.** A cancel request during a failover was dropped, and the statement ran again and committed.

**Cause.** The request went only to the current links.

**Fix.** The session's relay records it for the pending request, and the next primary answers 57014 unless that
request has committed.

**Test.** `test_cancel_request_applies_to_the_repeated_statement` in `tests/integration/test_link_failures.py`.

**Cost.** A new field in a resumption.
