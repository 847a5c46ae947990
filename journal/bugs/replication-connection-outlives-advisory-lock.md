# Bug: replication connection outlives advisory lock

**Found by** an independent tester that checked recorded histories (a model).

**Symptom.** A replication connection kept its advisory lock through a switchover, while another session got the
same lock.

**Cause.** The demotion policy exempted every replication connection.

**Fix.** One that may hold an advisory lock ends with 57P01.

**Test.** `test_replication_connection_ends_with_its_advisory_lock` in
`tests/integration/test_former_primaries.py`.
