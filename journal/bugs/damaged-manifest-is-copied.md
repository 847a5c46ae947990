# Backups and seeds copied a manifest with a damaged length

- **Found by:** an independent tester of the operator's tools (a model).
- **Symptom:** the restored cluster never started, and a reseed looped.
- **Cause:** RocksDB takes a record that ends beyond the file for a torn tail, so the verification passed.
- **Fix:** the source opens its export and requires the LSN that it has flushed, or else reseeds. `backup
  create` and `backup restore` check that the store opens and that the WAL continues it, for sources and
  backups of older releases.
- **Test:** `test_backup_refuses_a_manifest_whose_record_has_a_damaged_length` in
  `tests/integration/test_recovery_procedures.py`.

Open: a reseed from a node of 0.2.0 still loops, and keeps each seed in a `corrupt.N` directory: 39 of them
after 5 s with a small database. `test_reseed_ends_although_its_source_has_a_damaged_manifest` in
`tests/known_issues/test_open_mixed_cluster_bugs.py` shows it.
