#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>

#include "transaction/lock/lock_table.h"
#include "transaction/spill.h"

namespace walshift::transaction {

// The transactions that have moved key locks from the lock table to a Spill. Whoever acquires a key
// in the lock table looks for a conflict here next. If there is one, it releases the key and waits
// for the one lock table entry that stands for all locks of that spill, so deadlock detection
// covers the wait. Thread-safe.
class SpilledLocks {
 public:
  // Makes the locks of a spill effective while it lives. Its destruction wakes their waiters.
  class Registration {
   public:
    Registration(SpilledLocks& locks, std::shared_ptr<const Spill> spill, LockOwner& owner);
    ~Registration();

   private:
    SpilledLocks& locks_;
    const std::string wait_key_;
    LockRequest request_;
  };

  explicit SpilledLocks(LockTable& lock_table) : lock_table_(lock_table) {}

  bool is_empty() const { return is_empty_.load(std::memory_order_acquire); }

  // If a spill other than `own_spill` has a lock on `key` that conflicts with `mode`, returns the
  // key to wait for, in the mode kShare.
  std::optional<std::string> find_conflict(std::string_view key, LockMode mode,
                                           const Spill* own_spill) const;

 private:
  LockTable& lock_table_;
  std::atomic<bool> is_empty_ = true;
  std::atomic<uint64_t> registration_count_ = 0;
  mutable std::mutex mutex_;
  std::map<std::string, std::shared_ptr<const Spill>> spills_;  // By wait key.
};

}  // namespace walshift::transaction
