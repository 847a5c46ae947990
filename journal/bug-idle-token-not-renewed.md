# Bug: idle token not renewed

**Found by** an independent tester of the sessions (a model), on release 0.2.0.

**Symptom.** A session that was idle in a block, or after a failed `COPY`, ended with 28000 at a switchover five
minutes later.

**Cause.** The relay renewed a token by sending Flush, which it could do only between transactions and without
pending input.

**Fix.** The relay sends a probe, which the link's task answers whatever the session is doing. A node also reports
a resume point after the rest of a failed `COPY`. No test waits for the five minutes; the test below depends on the
probes of a blocked session.

**Test.** `test_request_outlasts_a_checkpoint` in `tests/integration/test_link_failures.py`.

**Cost.** Two new frames on links of version 3.
