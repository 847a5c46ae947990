# A new table showed the rows of a load whose WAL was dropped

- **Found by:** a review of [bulk loads](../bulk-load-check.md), as a suspicion.
- **Symptom:** after `force-primary --accept-data-loss` had dropped the WAL of a table rewrite, a table created later had
  its 40,000 rows. A concurrent index build that resumed after such a loss returned a row that no longer existed.
- **Cause:** the table files of a rewrite or an index build are durable at once, before the memtable that has the load's
  state and the reservation of its storage id. Replay normally restores both. Without that WAL, the id was allocated again.
  The suspected `COPY` is not affected: its first file waits for a flush that includes the reservation.
- **Fix:** before the first term of a new history epoch, each node erases the keys of storage ids beyond the stored
  counter, and those of a loading index after its last logged key. It erases them one by one, because scans ignore range
  tombstones and the reclaimer unlinks an erased range's files, so that such a range can never be used again. Replay waits
  meanwhile, for one seek per table and index and for the keys loaded since the last flush.
- **Rejected on paper:** a flush before each load's first file, which every index build would pay for; and skipping
  ids on the primary, because a standby can have files that the primary never had.
- **What remains:** the files of a lost load whose id is never allocated again keep their space.
- **Tests:** the two named `..._whose_wal_was_dropped` in `tests/integration/test_index_builds.py`.
