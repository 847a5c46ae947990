# Bug: chained rollback drops transaction modes

**Found by** an independent tester of the sessions (a model), on release 0.2.0.

**Symptom.** `ROLLBACK AND CHAIN` of a lost block began a `READ COMMITTED`, writable transaction, which lost an
update. Without any move, `AND CHAIN` also dropped `DEFERRABLE`.

**Cause.** The session's state had no transaction modes, and the chain copied only two of the three.

**Fix.** The state has the modes from cluster version 3, and the chain copies all three. Where they are unknown (an
older cluster version, or `BEGIN` or `SET` inside the lost request), `AND CHAIN` gets 0A000 and the block stays
failed. The scenario `transaction_modes` of `test_wire_protocol.py` compares `DEFERRABLE` with PostgreSQL.

**Test.** `test_lost_block_chains_its_modes` in `tests/integration/test_link_failures.py`.

**Cost.** A new key in the session's state, which is sent only when the modes differ from the previous block's.
