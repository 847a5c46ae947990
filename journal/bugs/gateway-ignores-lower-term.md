# Bug: gateway ignores lower term

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After all nodes had returned to a snapshot, a running gateway served nobody.

**Cause.** It accepted only a primary of the highest term that it had seen.

**Fix.** After 3 s without a primary, it accepts any term.

**Test.** `test_gateway_follows_a_cluster_that_returns_to_an_earlier_term` in
`tests/integration/test_former_primaries.py`.

**Older sessions** then hung for 30 s, because the primary took a token of a later term for a sign that it was
deposed. A primary with a lease has no successor, so it now ends such a session with 57P01. The router cannot
decide that, because a deposed primary also reports an earlier term after a pause. The same test shows it.
