# Bug: expired token hides commit

**Found by** a review (a model) of the project's manual and journal; an independent tester of the sessions (a
model) reproduced it.

**Symptom.** A session whose token had expired got 28000 at its resumption although its pending request had
committed, so a retry applied it twice.

**Cause.** Tokens were renewed only between requests, and the token was checked before the code that turns errors
into 08007.

**Fix.** The relay turns any refusal of a resumption into 08007 while input may have been executed, as does a node
that takes its own session back. Probes renew the token during a request, so that it no longer expires.

**Test.** `test_refused_token_does_not_report_a_failure` in `tests/integration/test_link_failures.py`, and
`test_expired_token_ends_its_session_without_denying_a_commit` in `tests/integration/test_session_tokens.py`.

**Cost.** Both parts need a gateway of this release.
