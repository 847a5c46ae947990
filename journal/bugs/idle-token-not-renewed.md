# Bug: idle token not renewed

**Found by** an independent tester of the sessions (a model), on release 0.2.0.

**Symptom.** A session that was idle in a block, or after a failed `COPY`, ended with 28000 at a switchover five
minutes later.

**Cause.** The relay renewed a token by sending Flush, which it could do only between transactions and without
pending input.

**Fix.** The relay sends a probe, which the link's task answers whatever the session is doing. A node also reports
a resume point after the rest of a failed `COPY`.

**Test.** `test_tokens_of_idle_sessions_are_renewed` in `tests/integration/test_session_tokens.py`. It moves the
clocks of the node and of the gateway.

**Cost.** Two new frames on links of version 3.
