# Bug: gateway hangs after failed copy

**Found by** an independent tester of the sessions (a model), on release 0.2.0.

**Symptom.** After a crash in the query that followed a failed `COPY`, the session never sent ReadyForQuery.

**Cause.** The leftover CopyDone took the lost request's error, and the query was then skipped until a Sync that
never came.

**Fix.** The rest of a `COPY` does not take that error, and is followed by a resume point.

**Test.** `test_partly_answered_request_fails_on_a_usable_connection` in `tests/integration/test_link_failures.py`.
