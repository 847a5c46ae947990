# Bug: lost block fails without error

**Found by** an independent tester of the session fixes (a model), with a pipeline fuzzer.

**Symptom.** After a block was lost with its primary, a request without a statement, such as Close and Sync, got
transaction status `E` although the client had seen no error.

**Cause.** A lost block is a failed block from its restoration on.

**Fix.** ReadyForQuery has status `T` until the block's 40001 has been sent.

**Test.** `test_lost_block_fails_with_its_first_error` in `tests/integration/test_interrupted_requests.py`.
