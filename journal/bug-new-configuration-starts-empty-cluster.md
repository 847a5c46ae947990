# A configuration without markers started an empty cluster

- **Found by:** a review (a model) of the project's manual, journal and earlier work.
- **Symptom:** a pristine copy of the output of `cluster init` on every host, or a configuration written for
  0.1.0, formed an empty, healthy cluster when the data was absent.
- **Cause:** a first start and a start without markers and data have the same files.
- **Fix:** partial. A configuration creates a cluster only within a day of being written, by the generated
  file `created_at` or else by its modification time. Later it needs `serve --create-cluster`.
- **Test:** `test_old_configuration_without_data_starts_no_cluster` in
  `tests/integration/test_recovery_procedures.py`.
- **What remains:** the first day, and a file without `created_at` that has just been rewritten. Only a
  mandatory option at each first start would close that, and automation would then pass it at every start.
