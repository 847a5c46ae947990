# Bug: link failure ends resumption

**Found by** an independent tester of the sessions (a model), on release 0.2.0.

**Symptom.** An idle session ended with 28000 if its link failed during the resumption.

**Cause.** The node revoked the old token before the relay had the new one.

**Fix.** It revokes it at the relay's first probe or input, and the relay probes as soon as it has the new token.

**Test.** `test_session_survives_the_loss_of_its_new_token` in `tests/integration/test_link_failures.py`.
