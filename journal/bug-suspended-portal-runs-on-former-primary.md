# Bug: suspended portal runs on former primary

**Found by** an independent tester that checked recorded histories (a model).

**Symptom.** After a switchover, Execute with a row limit continued its query on the former primary, and took
advisory locks that a session of the new primary held.

**Cause.** A portal checked the lease only when it started.

**Fix.** Each Execute that continues a query checks it, as `FETCH` does, and so does each advisory lock.

**Test.** `test_suspended_portal_fails_on_a_former_primary` in `tests/integration/test_former_primaries.py`.
