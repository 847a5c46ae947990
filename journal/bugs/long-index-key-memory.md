# Long, equal index keys took memory in proportion to the table

- **Found by.** An independent tester of queries (a model).
- **Symptom.** 240 MB of equal 8,000-byte keys took over 1 GiB, and 600 MiB after a restart. So did 38 keys of 4
  MB.
- **Cause.** A key above 4 KiB filled a block and an index partition alone. Separators of equal keys cannot be
  shortened, so the top-level index and filter, which stay in memory, had every key.
- **Fix.** A block is 16 times as large as its keys, which share their prefix in it. A new key above 64 KiB gets
  54000. PostgreSQL's limit of 2,704 bytes was rejected: it applies after compression, and stored tables can
  have longer keys.
- **Cost and scope.** Keys above 256 bytes read larger blocks. Existing files shrink at their next compaction.
  Long primary keys with a common prefix in wide rows can still keep up to a sixteenth of the table in memory.
- **Test.** `test_equal_long_index_keys_do_not_stay_in_memory` and `test_size_of_an_index_entry_is_limited` in
  `tests/integration/test_session_memory.py`.
