#pragma once

#include "common/file.h"
#include "wal/term_history.h"

namespace walshift::wal {

// The file "synced": a lower bound of what the log's other files have durably. It reveals that one
// of them is missing, truncated or older, which that file cannot show by itself.
class SyncMarker {
 public:
  struct Contents {
    Lsn synced_lsn = kInvalidLsn;
    uint64_t history_entry_count = 0;  // TermHistory::count_entries_before(synced_lsn).
  };

  // Returns the defaults if the file is missing, corrupt, or about a tail that was replaced.
  static Contents read_contents(const Path& directory);

  explicit SyncMarker(const Path& directory);

  // Only a lower `synced_lsn` needs a sync, before the log is truncated.
  void write_contents(Lsn synced_lsn, const TermHistory& history);
  void sync() { file_.sync(); }

 private:
  File file_;
};

}  // namespace walshift::wal
