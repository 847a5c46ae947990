# A flipped bit in a spill file was committed

- **Found by.** An independent tester of durability (a model).
- **Symptom.** Every node stored the damaged row.
- **Cause.** Temporary files had no checksums, and the commit gave their bytes a valid WAL checksum.
- **Fix.** Each `SpillFile` record has a checksum and a verified size, which covers transactions, sorts and row
  queues. Blocks of `OutputQueue` have a checksum too. A mismatch is XX001.
- **Cost and scope.** A record has 8 more bytes. The only other user of `create_file`, the store of prepared
  statements, already verified its texts.
- **Test.** `tests/integration/test_damaged_spills.py` and `OutputQueueTest.DamagedBlockIsNotReturned`.
