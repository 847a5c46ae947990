#include "transaction/lock/fast_path_locks.h"

#include <algorithm>

#include "common/check.h"

namespace walshift::transaction {
namespace {

// Bounds the search of an owner's locks.
constexpr size_t kMaxLocksPerOwner = 64;

std::atomic<uint64_t> instance_count = 0;

}  // namespace

FastPathLocks::FastPathLocks(Granter grant_lock)
    : grant_lock_(std::move(grant_lock)), id_(++instance_count) {}

bool FastPathLocks::try_acquire_lock(const std::shared_ptr<LockOwner>& owner, Oid oid,
                                     LockRequest& request) {
  if (read_as_only_writer(owner->fast_path_id) != id_) [[unlikely]] {
    register_owner(owner);
  }
  // Either this sees the count of exclude_object, or that sees the new element.
  const LockGuard guard(owner->fast_path_mutex);
  if (get_exclusion_count(oid) != 0 || owner->fast_path_locks.size() == kMaxLocksPerOwner) {
    return false;
  }
  owner->fast_path_locks.push_back({oid, &request});
  return true;
}

bool FastPathLocks::try_release_lock(LockRequest& request) {
  const LockGuard guard(request.owner->fast_path_mutex);
  auto& locks = request.owner->fast_path_locks;
  const auto lock = std::ranges::find(locks, &request, &LockOwner::FastPathLock::request);
  if (lock == locks.end()) {
    return false;
  }
  *lock = locks.back();
  locks.pop_back();
  return true;
}

FastPathLocks::Exclusion FastPathLocks::exclude_object(Oid oid) {
  Exclusion exclusion(&get_exclusion_count(oid));
  ++*exclusion;
  transfer_locks(oid);
  return exclusion;
}

void FastPathLocks::transfer_locks(std::optional<Oid> oid) {
  const LockGuard guard(mutex_);
  remove_ended_owners_unlocked();
  for (const std::shared_ptr<LockOwner>& owner : owners_) {
    const LockGuard owner_guard(owner->fast_path_mutex);
    auto& locks = owner->fast_path_locks;
    for (size_t index = owner->fast_path_id == id_ ? locks.size() : 0; index-- > 0;) {
      const LockOwner::FastPathLock lock = locks[index];
      if (lock.oid != oid.value_or(lock.oid)) {
        continue;
      }
      grant_lock_(lock.oid, *lock.request);
      locks[index] = locks.back();
      locks.pop_back();
    }
  }
}

void FastPathLocks::register_owner(const std::shared_ptr<LockOwner>& owner) {
  const LockGuard guard(mutex_);
  if (owners_.size() >= 2 * live_owner_count_) {
    remove_ended_owners_unlocked();
  }
  owners_.push_back(owner);
  const LockGuard owner_guard(owner->fast_path_mutex);
  WALSHIFT_CHECK(owner->fast_path_locks.empty());
  owner->fast_path_id = id_;
}

void FastPathLocks::remove_ended_owners_unlocked() {
  std::erase_if(owners_, [](const auto& owner) { return owner.use_count() == 1; });
  live_owner_count_ = owners_.size();
}

}  // namespace walshift::transaction
