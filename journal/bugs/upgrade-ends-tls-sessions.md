# Bug: upgrade ends tls sessions

**Found by** an independent tester of the session fixes (a model).

**Symptom.** On a loopback cluster with `require_ssl`, the switchover of an upgrade from 0.2.0 ended direct
sessions.

**Cause.** A token of cluster version 2 does not say that its session is direct, so the resumption checked the
members' unencrypted link.

**Fix.** A token of version 3 also says that its session has a gateway. A token that says neither is not checked,
as in release 0.2.0.

**Test.** `test_tls_session_survives_the_switchover_of_an_upgrade` in `tests/integration/test_session_tokens.py`.

**Cost.** A session that has moved before cluster version 3 meets `require_ssl` only as it was at its login.
