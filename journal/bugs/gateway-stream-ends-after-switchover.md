# Bug: gateway stream ends after switchover

**Found by** an independent tester of the sessions (a model), on release 0.2.0.

**Symptom.** A stream through a gateway ended with 40001 five seconds after a switchover, if `START_REPLICATION`
was the connection's first command.

**Cause.** The published `can_move` flag was refreshed only at ReadyForQuery, so the demotion policy took the
stream for a statement that could move.

**Fix.** The policy never interrupts a replication connection's statement, and the flag is cleared when its first
statement begins.

**Test.** `test_sessions_that_wait_for_their_clients_outlast_a_switchover` in
`tests/integration/test_former_primaries.py`.
