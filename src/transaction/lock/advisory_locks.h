#pragma once

#include <cstdint>
#include <map>
#include <memory>

#include "transaction/lock/lock_table.h"

namespace walshift::transaction {

class PrimaryState;
class Transaction;

struct AdvisoryKey {
  uint64_t number = 0;
  bool is_pair = false;  // Two 32-bit numbers never conflict with one 64-bit number.
  bool is_shared = false;

  auto operator<=>(const AdvisoryKey&) const = default;
};

// Returns nullopt unless `lock` is an advisory lock.
std::optional<AdvisoryKey> decode_advisory_key(const LockStatus& lock);

// The advisory locks of one session. They are in the primary's lock table, so they take part in
// deadlock detection and end with the term, or else in a standby's own table. Not thread-safe.
class AdvisoryLocks {
 public:
  ~AdvisoryLocks() { release_session_locks(); }

  // For TransactionOptions::lock_owner of the session's transactions.
  const std::shared_ptr<LockOwner>& get_owner() const { return owner_; }

  // Both return false if the lock is taken and `should_wait` is false. They throw 0A000 on a
  // standby, unless `standby_table` is set; it must outlive this object. A session lock needs one
  // release per acquisition, and ignores rollbacks.
  bool acquire_session_lock(Transaction& transaction, const AdvisoryKey& key, bool should_wait,
                            LockTable* standby_table = nullptr);
  static bool acquire_transaction_lock(Transaction& transaction, const AdvisoryKey& key,
                                       bool should_wait);

  // Returns false if the session does not hold the lock.
  bool release_session_lock(const AdvisoryKey& key);
  void release_session_locks();
  bool has_session_locks() const { return !session_locks_.empty(); }

 private:
  struct SessionLock {
    LockRequest request;
    uint64_t acquisition_count = 0;
  };

  const std::shared_ptr<LockOwner> owner_ = std::make_shared<LockOwner>();
  LockTable* table_ = nullptr;                   // Of `session_locks_`.
  std::shared_ptr<PrimaryState> primary_state_;  // Owns `table_`. Null for a standby's table.
  std::map<AdvisoryKey, SessionLock> session_locks_;
};

}  // namespace walshift::transaction
