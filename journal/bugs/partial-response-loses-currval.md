# Bug: partial response loses currval

**Found by** an independent tester of the session fixes (a model).

**Symptom.** If the primary crashed during the response to a request that had called `nextval`, `currval` then
returned an older value. Release 0.2.0 gave 08007.

**Cause.** Sequence values outlast a rollback, but reached the relay only in resume points.

**Fix.** A relayed session starts each flush with its sequence values if they have changed, and the relay returns
them with the resumption. It forgets them if the client has seen no output, because a repeated request must start
from the old values. Ending the session, as for a session-level lock, would have broken the promise that the
connection stays usable.

**Test.** `test_currval_includes_a_partly_answered_request` in `tests/integration/test_interrupted_requests.py`.

**Cost.** One more message on links of version 3 for each response that advances a sequence. A gateway of release
0.2.0 does not get it.
