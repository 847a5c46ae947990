# A configuration without markers started an empty cluster

- **Found by:** a review (a model) of the project's manual, journal and earlier work.
- **Symptom:** a pristine copy of the output of `cluster init` on every host, or a configuration written for
  0.1.0, formed an empty, healthy cluster when the data was absent.
- **Cause:** a first start and a start without markers and data had the same files.
- **Fix:** a configuration creates a cluster only within a day of being written, by the generated file
  `created_at` or else by its modification time. Later it needs `serve --create-cluster`. The first marker also
  empties `created_at`, so a loss of the markers does not restore the permission.
- **Test:** `test_old_configuration_without_data_starts_no_cluster` in
  `tests/integration/test_recovery_procedures.py`, and
  `test_new_configuration_without_its_data_and_marker_starts_no_cluster` in
  `tests/integration/test_operator_mistakes.py`.
- **Later:** the cluster's subdirectory in `wal_archive_directory` also counts as a marker, because it is on other
  storage (`test_new_configuration_of_an_archived_cluster_starts_no_cluster`).
- **Later still:** a node with an empty disk erased its boot-scoped state, which showed that it had stored WAL. That
  state now denies the permission, and one such host stops the first election
  (`test_unused_configuration_starts_no_cluster_*` in `tests/integration/test_recovery_procedures.py`).
- **What remains:** new output of `cluster init`, or an unused copy or a self-written file under a day old, on
  rebooted hosts that all lack their data. Files, command and memory then equal those of a real first start, so any
  rule that refuses the one refuses the other. New output has another system identifier, so it cannot open or overwrite
  the old data.

| Option, compared on paper | Result |
|---|---|
| A token in the configuration or the data directory, which the first start consumes | The unused copy has it too. |
| A marker elsewhere on the host | A replaced host or container lacks it, as it lacks the boot-scoped state. |
| A mandatory `--create-cluster` | Automation passes it at each start, and `cluster up` would imply it. |
| A separate command that an operator sends once to the waiting nodes | Removes the cause, unless automation repeats it too. It changes every documented first start, with `cluster up`, `serve` or systemd, so it was not built. |

`test_unused_configuration_starts_no_empty_cluster_after_a_reboot` in `tests/known_issues` shows the unused copy.
