# Bug: a slow read of one WAL segment stalls a standby for good

A stream begins with a comparison of the standby's last record. Records have no backward link, so each end scanned a
segment of 16 MiB to find it, while the other end waited at most 1.2 s. Each retry repeated the scan.

| Option | Result |
|---|---|
| Keepalives during the scan | Rejected on paper. A hung disk would keep sending them, and the standby would never try another source. |
| The request says where the record starts | Chosen. The sender reads only that record, and scans only if it is not there, which means that the logs differ. Release 0.3.0 ignores the field. |

The standby still scans its own segment after a restart, but a retry reuses the result.

Test: `test_standby_catches_up_if_a_wal_segment_takes_seconds_to_read` in `tests/integration/test_member_faults.py`. With
reads of 5 MiB/s and a segment of 7 MB, two nodes had no primary that accepted clients after 60 s. The whole test now
takes 6 s.
