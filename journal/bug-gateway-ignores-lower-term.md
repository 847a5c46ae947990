# Bug: gateway ignores lower term

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After all nodes had returned to a snapshot, a running gateway served nobody.

**Cause.** It accepted only a primary of the highest term that it had seen.

**Fix.** After 3 s without a primary, it accepts any term. A node still resumes no session of a later term, so
those sessions end when their next request has waited for 30 s.

**Test.** `test_gateway_follows_a_cluster_that_returns_to_an_earlier_term` in
`tests/integration/test_former_primaries.py`.
