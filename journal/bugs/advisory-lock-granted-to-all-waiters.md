# Bug: advisory lock granted to all waiters

**Found by** an independent tester of the sessions (a model), on release 0.2.0.

**Symptom.** After a switchover, the former primary granted one exclusive advisory lock to every waiter. A
transaction that held such a lock together with a session of the new primary committed without an error.

**Cause.** The ended term's lock table kept granting as holders ended, and neither the end of a wait nor a commit
without writes checked the term.

**Fix.** Each acquisition checks the lease and the term afterward, and otherwise gives 40001. The commit of a block
without writes checks them too, which also covers table and row locks.

**Test.** `test_former_primary_grants_no_advisory_lock` in `tests/integration/test_former_primaries.py`.

**Cost.** A read-only block that is open at a switchover now gets 40001 at `COMMIT` on a direct session, as it does
behind a gateway.
