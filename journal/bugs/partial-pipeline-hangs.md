# Bug: partial pipeline hangs

**Found by** an independent tester of the session fixes (a model).

**Symptom.** A gateway session hung if the primary crashed during a simple query that followed extended messages
without Sync. Release 0.2.0 gave 08007.

**Cause.** The next primary skipped only up to the last answered Parse or Close. It raised 40001 at an answered
Bind, and so ignored the query while it waited for a Sync.

**Fix.** The relay counts the responses that complete any extended message. The next primary skips that many
messages, but never a Query, and fails the following one.

**Test.** `test_partly_answered_query_after_extended_messages_ends` in
`tests/integration/test_interrupted_requests.py`.
