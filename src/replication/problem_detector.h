#pragma once

#include "replication/options.h"
#include "replication/problems.h"
#include "wal/wal.h"

namespace walshift::replication {

// Decides which states of replication have lasted long enough to be problems. Not thread-safe.
class ProblemDetector {
 public:
  struct Result {
    std::vector<Problem> problems;
    bool lacks_quorum = false;
  };

  // The arguments must outlive the ProblemDetector.
  ProblemDetector(const Options& options, const wal::Wal& wal,
                  const consensus::Consensus& consensus)
      : options_(options), wal_(wal), consensus_(consensus) {}

  void set_address_problem(std::optional<Problem> problem) {
    address_problem_ = std::move(problem);
  }

  // Call it after each consensus event. `stall_cause` is the receiver's.
  Result detect_problems(const std::optional<std::string>& stall_cause, TimePoint lease_expiry,
                         Lsn commit_lsn);

 private:
  const Options& options_;
  const wal::Wal& wal_;
  const consensus::Consensus& consensus_;
  std::optional<Problem> address_problem_;
  TimePoint disk_wait_deadline_ = kNoDeadline;  // When the current DiskWait becomes a problem.
  TimePoint quorum_deadline_ = kNoDeadline;     // The same for a primary's expired lease.
};

}  // namespace walshift::replication
