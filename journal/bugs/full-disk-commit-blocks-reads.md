# A commit that waited for disk space hung every read

- **Found by:** an independent tester of durability (a model).
- **Symptom:** a `SELECT` on the primary waited 12 s and got 40001.
- **Cause:** the standbys had committed the record, so reads waited for it, but a full disk turned off replay
  ahead of the local flush. That rule keeps a checkpoint able to free space.
- **Fix:** once a write of the WAL has failed, replay runs ahead again. The retrying flusher takes all freed
  space anyway, so no checkpoint is lost.
- **Test:** `test_reads_continue_while_a_commit_waits_for_space` in
  `tests/integration/test_exhausted_resources.py`.
- **Rejected:** an immediate transfer would still fail the waiting reads, and needs a successor.
