# Bug: same password ends session

**Found by** an independent tester of the session fixes (a model).

**Symptom.** Setting a role's password, even to the same one, ended its sessions at the next change of primary.
Release 0.2.0 kept them.

**Cause.** Every resumption compared the login's verifier with the current one, although only a login on a standby
or a deposed primary can have used an outdated password.

**Fix.** A session drops the digest of its password once it has been on a primary with a lease. A gateway's login
on a standby is still compared at its first move.

**Test.** `test_confirmed_login_outlasts_a_password_change` in `tests/integration/test_session_tokens.py`.

**Cost.** A login through a gateway waits for the primary's lease, as a query does.
