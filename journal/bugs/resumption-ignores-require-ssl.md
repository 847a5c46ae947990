# Bug: resumption ignores require ssl

**Found by** a review (a model) of the project's manual and journal; an independent tester of the sessions (a
model) reproduced it.

**Symptom.** A session resumed over an unencrypted link on a node with `require_ssl`.

**Cause.** The resumption returned before the check.

**Fix.** A resumption makes the same check: of the link for a gateway's session, and of the client's own
connection, which the token records, for a session that a node relays.

**Test.** `test_resumption_needs_the_encryption_that_a_login_needs` in `tests/integration/test_link_failures.py`.

**Cost.** The check [needs cluster version 3](upgrade-ends-tls-sessions.md).

`tests/known_issues/test_open_mixed_cluster_bugs.py` shows that the bug remains below cluster version 3.
