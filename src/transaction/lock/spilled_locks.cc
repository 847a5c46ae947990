#include "transaction/lock/spilled_locks.h"

#include <absl/container/inlined_vector.h>

#include "transaction/keys.h"

namespace walshift::transaction {

SpilledLocks::Registration::Registration(SpilledLocks& locks, std::shared_ptr<const Spill> spill,
                                         LockOwner& owner)
    : locks_(locks),
      wait_key_(make_system_key(SystemKey::kSpillLock, ++locks.registration_count_)),
      request_{&owner, LockMode::kExclusive} {
  locks_.lock_table_.acquire_lock(wait_key_, request_, {});
  const std::lock_guard guard(locks_.mutex_);
  locks_.spills_.emplace(wait_key_, std::move(spill));
  locks_.is_empty_ = false;
}

SpilledLocks::Registration::~Registration() {
  {
    const std::lock_guard guard(locks_.mutex_);
    locks_.spills_.erase(wait_key_);
    locks_.is_empty_ = locks_.spills_.empty();
  }
  locks_.lock_table_.release_lock(request_);
}

std::optional<std::string> SpilledLocks::find_conflict(std::string_view key, LockMode mode,
                                                       const Spill* own_spill) const {
  absl::InlinedVector<std::pair<std::string, std::shared_ptr<const Spill>>, 2> others;
  {
    const std::lock_guard guard(mutex_);
    std::ranges::copy_if(spills_, std::back_inserter(others),
                         [&](const auto& entry) { return entry.second.get() != own_spill; });
  }
  for (const auto& [wait_key, spill] : others) {
    for (const LockMode held_mode : spill->get_lock_modes(key)) {
      if (LockTable::are_modes_conflicting(mode, held_mode)) {
        return wait_key;
      }
    }
  }
  return std::nullopt;
}

}  // namespace walshift::transaction
