# Bug: suspended portal runs on former primary

**Found by** an independent tester that checked recorded histories (a model).

**Symptom.** After a switchover, Execute with a row limit continued its query on the former primary, and took
advisory locks that a session of the new primary held.

**Cause.** A portal checked the lease only when it started.

**Fix.** Each Execute that continues a query checks it, as `FETCH` does, and so does each advisory lock.

**Test.** `test_suspended_portal_fails_on_a_former_primary` in `tests/integration/test_former_primaries.py`.

**Portals of `EXECUTE` and `FETCH`** have no plan of their own and still skipped the check, as an independent
tester of the session fixes (a model) found by reading. Every resumed portal now waits for the lease. The tester
also suspected a Sync that ends a transaction with only locks. `Transaction::commit` already confirms the term
there, which `test_sync_fails_after_the_loss_of_its_locks` shows.
