# Bug: gateway repeats replication command

**Found by** an independent tester of the sessions (a model), on release 0.2.0.

**Symptom.** After a crash, a gateway ran a connection's first replication command again. A creation got 42710 and
left its slot, and a drop could remove a newer slot.

**Cause.** The connection is movable until its first statement, and replication commands announced no side effect.

**Fix.** The first replication command announces one, so a crash gives 08007. `pg_cancel_backend` and the first use
of a local slot now do the same, and a session-level advisory lock marks its request before the client sees the
result.

**Test.** `test_first_replication_command_is_not_repeated` in `tests/integration/test_link_failures.py`.

**Cost.** One round trip to the relay per replication connection.
