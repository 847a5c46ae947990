# Bug: long request reports unknown outcome

**Found by** an independent tester of the sessions (a model), on release 0.2.0.

**Symptom.** A request that had outlasted a checkpoint got 08007 at a change of primary.

**Cause.** The next primary searched for its commit from the LSN at which it was sent, and had removed that WAL.

**Fix.** Each second, the relay's probe gets a later LSN before which the request has appended no commit. That
alone failed if a checkpoint came within the second, so every node also keeps its last 5 s of WAL while a relay has
sessions. 08007 remains if a relay is cut off for longer and a checkpoint falls in that time.

**Test.** `test_request_outlasts_a_checkpoint` in `tests/integration/test_link_failures.py`.

**Cost.** One probe per second of a running request, and up to 5 s of WAL that stays until the next checkpoint.
