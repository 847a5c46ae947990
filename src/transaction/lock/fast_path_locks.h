#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <vector>

#include "common/mutex.h"
#include "transaction/lock/lock_request.h"

namespace walshift::transaction {

// Keeps the weak table locks, which every statement takes and which never conflict with each other,
// in their owners instead of one shared LockEntry. A request in a strong mode first moves them into
// the LockTable, so queueing and deadlock detection see them. Thread-safe.
class FastPathLocks {
 public:
  // Grants a request in the LockTable.
  using Granter = std::function<void(Oid, LockRequest&)>;
  explicit FastPathLocks(Granter grant_lock);

  static bool is_weak_mode(LockMode mode) { return mode <= LockMode::kRowExclusive; }
  static bool is_strong_mode(LockMode mode) { return mode >= LockMode::kShare; }

  // Returns false if the caller must use the LockTable. `request` has a weak mode and `owner`.
  bool try_acquire_lock(const std::shared_ptr<LockOwner>& owner, Oid oid, LockRequest& request);

  // Returns false if `request` is in the LockTable.
  static bool try_release_lock(LockRequest& request);

  // Call it before a strong request, and keep the result until that has failed or been released.
  struct ExclusionEnd {
    void operator()(std::atomic<uint32_t>* count) const { --*count; }
  };
  using Exclusion = std::unique_ptr<std::atomic<uint32_t>, ExclusionEnd>;
  Exclusion exclude_object(Oid oid);

  // Moves the locks of `oid`, or all locks, into the LockTable.
  void transfer_locks(std::optional<Oid> oid = std::nullopt);

 private:
  std::atomic<uint32_t>& get_exclusion_count(Oid oid) {
    return exclusion_counts_[oid % exclusion_counts_.size()];
  }
  void register_owner(const std::shared_ptr<LockOwner>& owner);
  void remove_ended_owners_unlocked() REQUIRES(mutex_);

  const Granter grant_lock_;
  const uint64_t id_;  // An owner outlives the term of a LockTable.
  std::array<std::atomic<uint32_t>, 1024> exclusion_counts_{};

  // Lock order: mutex_, LockOwner::fast_path_mutex, the LockTable's mutexes.
  Mutex mutex_;
  std::vector<std::shared_ptr<LockOwner>> owners_ GUARDED_BY(mutex_);
  size_t live_owner_count_ GUARDED_BY(mutex_) = 0;  // After the last removal.
};

}  // namespace walshift::transaction
