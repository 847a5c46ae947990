# `--create-cluster` had no effect if the nodes got it one at a time

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** the nodes of a configuration over a day old stayed `recovering`, and reported no problem.
- **Cause:** a node without the permission reports term 1, and the first election needs term 0 everywhere. A
  node with the permission returned to term 0, but learned term 1 again from its peers.
- **Fix:** a node does not adopt term 1 from a recovering peer that has never heard of a primary's membership.
  The first election still needs each member's own report of term 0.
- **Test:** `test_nodes_get_create_cluster_one_at_a_time` in `tests/integration/test_recovery_procedures.py`.
