#pragma once

#include "replication/failure_log.h"
#include "wal/wal.h"

namespace walshift::replication {

// The file "committed": a position up to which the node knows its WAL to be committed, so that it
// refuses to truncate that WAL after a reboot too. Any earlier position is also true, so a missing
// or corrupt file is no error. The methods block on the disk. Not thread-safe.
class CommitFile {
 public:
  // `wal` must outlive the CommitFile.
  CommitFile(const Path& directory, const wal::Wal& wal);

  // Returns the saved LSN, or kInvalidLsn. Does not block.
  Lsn get_lsn() const { return lsn_; }

  // Returns whether the WAL ended before the saved position when the file was opened.
  bool was_wal_older() const { return was_wal_older_; }

  // `lsn` must be committed and flushed. Logs a failure.
  void save_lsn(Lsn lsn);

 private:
  const Path path_;
  const wal::Wal& wal_;
  Lsn lsn_ = kInvalidLsn;
  bool was_wal_older_ = false;
  FailureLog failure_log_;
};

}  // namespace walshift::replication
