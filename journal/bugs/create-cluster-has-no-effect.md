# Bug: --create-cluster has no effect after a start without it

Found by an independent tester of the recovery fixes (a model). No release had it. A new cluster whose
configuration was a day old stayed in recovery, also after a restart with that option.

Cause: the first start wrote a vote that prevents a cluster's creation. Fix: a node that may create a cluster
and has no WAL resets that vote. No cost.

Test: `test_create_cluster_works_after_a_start_without_it` in `tests/integration/test_recovery_procedures.py`.
