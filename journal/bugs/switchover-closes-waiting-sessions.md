# Bug: switchover closes waiting sessions

**Found by** an independent tester of the sessions (a model), on release 0.2.0.

**Symptom.** Six seconds after a switchover, sessions that only waited for their client were closed without a
message.

**Cause.** A session stays active after Flush and in a blocked send, which the demotion policy took for a hung
disk.

**Fix.** A connection publishes whether it waits for its peer, and the policy leaves such sessions alone.

**Test.** `test_sessions_that_wait_for_their_clients_outlast_a_switchover` in
`tests/integration/test_former_primaries.py`.
