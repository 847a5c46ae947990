# Bug: a copied configuration loses its memory budget

Found by an independent tester of the operator's tools (a model). After `add-node`, the runbook copies the
configuration files to every host. A later `cluster restart` then gave each node a quarter of its machine's memory,
whatever the number of nodes there.

Cause: `cluster up` stores a node's share only in its own host's file, and `cluster restart` did not compute it.

Fix: both commands compute a missing budget. Cost: none.

Test: `test_restart_restores_a_missing_memory_budget` in `tests/integration/test_degraded_operations.py`.

Not changed: an added node inherits the first node's settings, including a budget computed for that node's machine.

`test_added_node_gets_a_budget_for_its_own_machine` in `tests/known_issues` shows that, with a simulated memory
size.
