# Bug: a slot's copy skips changes that nobody consumed

Found by an independent tester of clients' histories (a model). A copy made after
`pg_logical_slot_get_changes` started behind those changes, even if the call was then rolled back.

Cause: the copy was advanced at once to the source's deferred position. Starting it at the committed position
would repeat changes without a fault.

Fix: the copy gets the source's deferred calls, so both advance or neither does. Cost: the copy is in use
until then.

Test: `test_copy_shares_the_outcome_of_a_deferred_advance` in `tests/integration/test_slot_polling.py`.
