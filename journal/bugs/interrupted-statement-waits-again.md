# Bug: interrupted statement waits again

**Found by** an independent tester with a history checker (a model).

**Symptom.** When the primary lost its quorum, a statement that waited for an unconfirmed commit was disconnected
without an error, instead of getting 40001. A cancel request did not end that wait either.

**Cause.** The interrupt ended the wait, but every error first waits for the unconfirmed commits that it could
reveal. A second later, the demotion policy took the session for one with a hung disk.

**Fix.** A cancellation, a timeout and the 40001 for a lost primary derive from no row, and are sent at once.

**Test.** `test_interrupt_ends_the_wait_for_an_unconfirmed_commit` in
`tests/integration/test_interrupted_requests.py`.
