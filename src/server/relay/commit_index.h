#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/mutex.h"
#include "runtime/wait.h"
#include "server/relay/commit_tag.h"

namespace walshift::server {

// Finds the commits of resumed sessions. After a failover, thousands of them search nearly the same
// WAL, so they share one scan. Thread-safe.
class CommitIndex {
 public:
  // `wal` must outlive the index.
  explicit CommitIndex(const wal::Wal& wal) : wal_(wal) {}

  // Returns the session's last commit if it follows `point`. The session must be unable to commit,
  // and `applied_lsn` must follow its commits. Throws a fatal 08007 if the node cannot read the WAL
  // from point.lsn on.
  std::optional<CommitTag> find_commit(uint64_t session_id, const gateway::ResumePoint& point,
                                       Lsn applied_lsn);

 private:
  struct LsnRange {
    Lsn start_lsn = kInvalidLsn;
    Lsn end_lsn = kInvalidLsn;
  };
  struct Commit {
    LsnRange record;
    uint64_t input_offset = 0;
  };
  using CommitsBySession = absl::flat_hash_map<uint64_t, Commit>;

  Commit find_indexed_commit(uint64_t session_id, LsnRange range);
  void extend_range(LsnRange range);

  const wal::Wal& wal_;
  Mutex mutex_;
  runtime::WaitQueue scan_ended_ GUARDED_BY(mutex_);
  bool is_scanning_ GUARDED_BY(mutex_) = false;
  Lsn requested_end_lsn_ GUARDED_BY(mutex_) = kInvalidLsn;
  LsnRange range_ GUARDED_BY(mutex_);
  CommitsBySession last_commits_ GUARDED_BY(mutex_);  // Within range_.
};

}  // namespace walshift::server
