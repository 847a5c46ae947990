# Bug: a repeated `add-node` adds a second node

Found by an independent tester of the operator's tools (a model). The command was interrupted, its node became a
voter, and the repetition that the runbook advises added another one.

Cause: only a learner showed that an addition was unfinished.

Fix: an empty file `NAME.adding` beside the configuration exists from the node's start until the command succeeds.

Test: `test_addition_that_has_finished_unobserved_can_be_repeated` in `tests/integration/test_degraded_operations.py`.

Cost: if nobody repeats the command, the next `add-node` only reports that node as a voter.
