# Seeds and backups copied a corrupt filter partition

- **Found by:** an independent tester of durability (a model).
- **Symptom:** the backup could not start, and a reseed looped.
- **Cause:** `VerifySstFileChecksum` with default options does not read filter partitions.
- **Fix:** open the file with the store's table options and a new block cache, which reads them, and then
  verify it.
- **Test:** none in the suite. The tester's reseed passes now. A test that flipped a filter bit and expected
  the backup to fail was discarded, because 2 of 10 backups succeeded. In earlier such runs a compaction had
  replaced the damaged file; that was not checked for these two.
