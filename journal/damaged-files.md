# Telling a damaged WAL from a torn one

## Problem

One flipped bit made a one-node cluster erase 990 of 1,000 commits. Startup knew that the records had
been synced, truncated them anyway, and relied on peers that did not exist. A matrix of every file of a
node directory, each missing, truncated, corrupt or older, and a reading of the recovery path found more:

- The trailer covers all but the last group, so a bit flipped there looked like a torn write.
- A truncated or missing last segment takes its trailer with it, and so the only evidence.
- A missing `wal/` or `control` was created again.
- RocksDB, opened with a truncated manifest, deleted the table files that it no longer listed. The node
  then correctly refused to start, too late.
- `corrupt/` was deleted after any recovery, also from a forced primary that lacked its commits.

## Options

| Evidence that the log was longer | Cost | Misses |
|---|---|---|
| A second sync per group | Doubles the commit's disk time | A truncated or missing segment, if it is in the trailer |
| A valid record after the invalid one | None | The last record. Also wrong: sectors persist in any order |
| Each sector of the invalid record was written (chosen) | None | Truncation; a record with a whole sector of zeros |
| A separate file, written after each sync and not synced (chosen) | One `pwrite` per group | Its last update, after a power loss |
| The same through `mmap` | A page fault per writeback | The same; a full copy-on-write file system raises SIGBUS |

The two chosen ones cover each other's gaps. A lower bound is always safe, so the file needs a sync only
before a truncation. In a Python loop on a loaded 8-core VM, three runs, the extra `pwrite` took a median
of 2.2, 2.4 and 3.0 µs beside 130 to 200 µs for a write and `fdatasync`. It precedes the acknowledgment,
so that no kill can separate the two. What remains undetected needs a power loss and damage together: a
truncation within the kernel's writeback delay, or a flipped bit in a record of the last 100 ms that also
has 512 aligned zero bytes.

## Decisions

- **Inspect, then change.** The WAL and the row store are both checked read-only first. A node that
  refuses to start can be repaired by putting the right file back.
- **With peers, cut the WAL and keep a copy.** Quarantining everything was simpler, but costs a full
  reseed for one bit, and leaves nothing to force if a majority is damaged.
- **A corrupt record before the redo LSN does not stop recovery.** Starting a reseed for it was rejected:
  with such a record on every node, no seed could complete although no data was lost.
- **The quarantine keeps every record that the new log lacks**, committed or not. The commit LSN is not
  on disk, and a deposed primary's tail is one segment.

## Failed writes

- Truncation skipped the file when the log's end had not moved, but a failed write leaves records past
  that end. They came back under the next term. A retry could also start a new segment and leave them in
  the old one.
- `Store::get_applied_lsn` read through the value cache, which the writer never updates for that key.
  That disabled the loop in `Store::flush` that works around RocksDB's early return after ENOSPC. One
  failed sync of a table file did not reproduce it in the regression test; one of the manifest did.
