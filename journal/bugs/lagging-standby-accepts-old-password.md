# Bug: lagging standby accepts old password

**Found by** a review (a model) of the project's manual and journal; an independent tester of the sessions (a
model) reproduced it.

**Symptom.** A gateway logged in on a standby that had not replayed a password change, and the primary accepted the
session's token.

**Cause.** A resumption checked the role's attributes, but not its password.

**Fix.** From cluster version 3, a token has a keyed digest of the verifier that the login used, and a resumption
compares it with the current one, until a primary has [confirmed the login](same-password-ends-session.md).
That includes the password of `postgres`.

**Test.** `test_login_on_a_standby_needs_the_current_password` in `tests/integration/test_session_tokens.py`.

`tests/known_issues/test_open_mixed_cluster_bugs.py` shows that the bug remains below cluster version 3.
