# Bug: relayed session memory

**Found by** an independent tester of the sessions (a model), on release 0.2.0.

**Symptom.** A former primary held up to 2 MiB of input and all prepared statements of each relayed session outside
`memory_budget`.

**Cause.** The relay kept both in its own strings.

**Fix.** In a node, sent input and larger state values go to a store that uses 1/32 of the budget and then a
temporary file. A resumption reserves memory for its state, so that sessions with much state move in turn. If the
disk is full, the bytes stay in memory.

**Test.** `test_relayed_sessions_keep_their_input_and_state_within_the_budget` in
`tests/integration/test_former_primaries.py`.

**Cost.** A former primary hashes, and may write, the input of requests above 32 KiB.
