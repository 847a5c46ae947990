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
- **What no fix can cover:** new output of `cluster init`, or an unused copy or a self-written file under a day
  old, on hosts that all lack their data. Those are exactly the inputs of a real first start, which must create
  a cluster. A mandatory option would only be one more such input, which automation would pass each time. New
  output has another system identifier, so it cannot open or overwrite the old data.

`test_unused_copy_of_a_configuration_starts_no_empty_cluster` in `tests/known_issues` shows the unused copy.
