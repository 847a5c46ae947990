#pragma once

#include <map>

#include "replication/status.h"

// What the standbys' disks permit the primary to write.
namespace walshift::node {

// Returns the LSN up to which a commit quorum has credit for bulk WAL. A standby of cluster version
// 3 grants none and so sets no limit, and neither does an unreachable quorum.
Lsn compute_quorum_credit(const replication::Status& status);

// Throws 53100 if a large commit does not fit on a commit quorum or, if `has_cluster_slot`, on any
// voter, which would invalidate that slot for all. It has logged `logged_size` bytes up to
// `end_lsn`, of about `expected_size`.
void check_standby_space(const replication::Status& status, bool has_cluster_slot, Lsn end_lsn,
                         uint64_t logged_size, uint64_t expected_size);

// Finds the slowest standby that still follows the primary's WAL. Not thread-safe.
class FollowerTracker {
 public:
  // Covers a checkpoint or a compaction for which a standby has paused.
  static constexpr Duration kProgressTimeout = 30s;

  // Returns that standby's flush LSN, or kMaxLsn. The primary has the WAL from `oldest_lsn` on.
  Lsn find_follower_lsn(const replication::Status& status, Lsn oldest_lsn, Lsn end_lsn,
                        TimePoint now);

 private:
  struct Progress {
    Lsn flush_lsn = kInvalidLsn;
    Lsn replay_lsn = kInvalidLsn;
    TimePoint time;
  };

  std::map<NodeId, Progress> progress_;
};

}  // namespace walshift::node
