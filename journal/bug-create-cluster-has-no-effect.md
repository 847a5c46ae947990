# Bug: create cluster has no effect

A new cluster whose configuration is over a day old never starts once it has run without `--create-cluster`,
even with that option. Release 0.2.0 does not have this bug.

Found by an independent tester of the recovery fixes (a model). By reading, `prevent_cluster_creation` stores a
recovering vote, which nothing resets.

The bug is open. `test_old_configuration_starts_with_the_flag_after_a_start_without_it` in `tests/known_issues`
shows it.
