#pragma once

#include <map>
#include <optional>
#include <string>

#include "common/clock.h"
#include "common/identifiers.h"
#include "common/mutex.h"

namespace walshift::server {

// What the primary knows about a subscription beyond its stored state.
struct SubscriptionStatus {
  struct Failure {
    std::string message;
    TimePoint first_time;  // Of the failures since the last success.
    bool needs_operator = false;
  };

  bool is_running = false;
  std::map<Oid, uint64_t> copied_row_counts;  // By table, while it is being copied.
  Lsn received_lsn = kInvalidLsn;
  WallTime send_time = 0;  // Both are of the last message.
  WallTime receipt_time = 0;
  WallTime commit_time = 0;
  uint64_t apply_error_count = 0;
  uint64_t copy_error_count = 0;
  uint64_t missing_delete_count = 0;
  std::optional<Failure> failure;
  Lsn failed_commit_lsn = kInvalidLsn;  // Of the last source transaction that failed.

  void mark_stopped() {
    is_running = false;
    copied_row_counts.clear();
  }
};

// Thread-safe.
class SubscriptionMonitor {
 public:
  SubscriptionStatus get_status() const {
    const LockGuard lock(mutex_);
    return status_;
  }

  // `update` must not wait.
  void update_status(const auto& update) {
    const LockGuard lock(mutex_);
    update(status_);
  }

 private:
  mutable Mutex mutex_;
  SubscriptionStatus status_ GUARDED_BY(mutex_);
};

}  // namespace walshift::server
