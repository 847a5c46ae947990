# A read returned a value from a commit that a failover discarded

- **Found by.** An independent tester of the core (a model).
- **Symptom.** A transaction added 1 to a pending version, and after a failover read the sum, although that
  version was lost.
- **Cause.** The wait for a dependency compared only LSNs, which the next term's WAL also satisfies. An early
  version of [the wait for DDL](primary-catalog-behind-standby.md) made this likely; a table lock wait could
  always cause it.
- **Fix.** That wait, and every read after a pending version, check whether the term ended before the
  dependency.
- **Test.** `ConcurrencyTest.LaterTermDoesNotSatisfyADependencyOnALostCommit`.
