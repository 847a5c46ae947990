#pragma once

#include "common/file.h"
#include "wal/term_history.h"

// Examines the files of a log that no process writes, and changes none. Blocks on the disk.
namespace walshift::wal {

struct LogExtent {
  Lsn oldest_lsn = kInvalidLsn;  // No segment is missing or truncated from here to `end_lsn`.
  Lsn end_lsn = kInvalidLsn;     // Of the last valid record.
  Lsn synced_lsn = kInvalidLsn;  // The log is known to have reached this LSN.

  // If this is false, whatever follows `end_lsn` is a torn write, which nobody has acknowledged.
  bool has_lost_records() const { return synced_lsn > end_lsn; }
};

// Verifies the records from the record boundary `redo_lsn` on, or with kInvalidLsn those of the
// last segment. Throws XX001 if there is no segment, or for a corrupt segment header.
LogExtent inspect_log(const Path& directory, Lsn redo_lsn = kInvalidLsn);

// Throws XX001 if the file "terms" is missing, corrupt or older than the log.
TermHistory load_term_history(const Path& directory);

}  // namespace walshift::wal
