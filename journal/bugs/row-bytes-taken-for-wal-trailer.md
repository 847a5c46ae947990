# Recovery took bytes of a row for the WAL trailer

- **Found by:** an independent tester of power losses (a model).
- **Symptom:** after a power loss during a large record, every node reported corrupt WAL and none could become
  the primary.
- **Cause:** the trailer is the file's last nonzero 20 bytes, and anybody could compute or copy a valid one.
  An interrupted write leaves row data there.
- **Fix:** a trailer cannot state an LSN outside its segment or beyond itself. From cluster version 3, its
  checksum also covers its position and a random key in `wal/trailer_key`.
- **Test:** `test_bytes_of_a_torn_record_are_no_trailer` in `tests/integration/test_power_losses.py`.
- **Rejected:** a key in the segment header would have left the current segment unprotected. Following the
  record sizes cannot tell a torn record from a corrupt size.
- **Cost:** a format change. Below cluster version 3, a trailer that is computed for a nearby LSN still
  passes.

`test_open_upgrade_bugs.py` in `tests/known_issues` shows that.
