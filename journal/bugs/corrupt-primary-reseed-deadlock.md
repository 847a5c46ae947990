# A reseed deadlocked with the new primary

- **Found by:** an independent tester of durability (a model).
- **Symptom:** with two running nodes, commits stopped for good after one had found corruption.
- **Cause:** a seed ended at the source's commit LSN and had to contain the recipient's log, but the primary
  could commit that log only with the recipient.
- **Fix:** a primary's seed includes its uncommitted WAL, which the recipient then has like any standby.
  Backups and seeds from standbys end at the commit LSN as before.
- **Test:** `test_reseed_needs_no_commit_of_the_new_primary` in `tests/integration/test_member_faults.py`.
- **Limits:** a reseeding node streams no WAL, so a cluster that needs it for a quorum commits only after the
  download.
