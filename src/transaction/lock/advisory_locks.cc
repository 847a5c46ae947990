#include "transaction/lock/advisory_locks.h"

#include <absl/cleanup/cleanup.h>

#include "transaction/keys.h"
#include "transaction/primary_state.h"
#include "transaction/transaction.h"

namespace walshift::transaction {
namespace {

constexpr size_t kMaxSessionLockCount = 100'000;

void require_primary(const Transaction& transaction) {
  // A lock of one standby would exclude nobody on the primary or the other standbys.
  if (transaction.get_options().term == 0) {
    throw_unsupported("an advisory lock on a standby");
  }
}

std::string make_lock_key(const AdvisoryKey& key) {
  return make_system_key(SystemKey::kAdvisoryLock, key.number) + (key.is_pair ? '2' : '1');
}

}  // namespace

std::optional<AdvisoryKey> decode_advisory_key(const LockStatus& lock) {
  std::string prefix = make_system_key(SystemKey::kAdvisoryLock);
  prefix.resize(prefix.size() - sizeof(uint64_t));
  if (!lock.key.starts_with(prefix)) {
    return std::nullopt;
  }
  return AdvisoryKey{
      ByteReader(std::string_view(lock.key).substr(prefix.size())).read_big_endian<uint64_t>(),
      lock.key.back() == '2', lock.mode < LockMode::kExclusive};
}

// The lock table merges the requests of one owner for one mode. The two lifetimes therefore use
// different modes with the same conflicts.
bool AdvisoryLocks::acquire_transaction_lock(Transaction& transaction, const AdvisoryKey& key,
                                             bool should_wait) {
  require_primary(transaction);
  return transaction.get_context().get_write_state().lock_advisory_key(
      make_lock_key(key), key.is_shared ? LockMode::kRowShare : LockMode::kExclusive, should_wait,
      transaction.get_context().get_lock_deadline());
}

bool AdvisoryLocks::acquire_session_lock(Transaction& transaction, const AdvisoryKey& key,
                                         bool should_wait, LockTable* standby_table) {
  std::shared_ptr<PrimaryState> state;
  if (transaction.get_options().term != 0 || standby_table == nullptr) {
    require_primary(transaction);
    state = transaction.get_context().share_primary_state();
  }
  if (LockTable* table = state ? &state->get_lock_table() : standby_table; table != table_) {
    release_session_locks();
    table_ = table;
    primary_state_ = std::move(state);
  }
  SessionLock& lock = session_locks_[key];
  const absl::Cleanup erase_unless_held = [&] {
    if (lock.acquisition_count == 0) {
      session_locks_.erase(key);
    }
  };
  if (lock.acquisition_count == 0) {
    if (session_locks_.size() > kMaxSessionLockCount) {
      throw Error(sql_state::kOutOfMemory, "a session can hold at most {} advisory locks",
                  kMaxSessionLockCount);
    }
    lock.request.owner = owner_.get();
    lock.request.mode = key.is_shared ? LockMode::kRowExclusive : LockMode::kAccessExclusive;
    const LockTable::AcquireOptions options{
        .should_wait = should_wait,
        .deadline = transaction.get_context().get_lock_deadline(),
        .is_waiting = transaction.get_options().is_waiting_for_lock};
    if (table_->acquire_lock(make_lock_key(key), lock.request, options).outcome ==
        LockTable::Outcome::kUnavailable) {
      return false;
    }
  }
  ++lock.acquisition_count;
  return true;
}

bool AdvisoryLocks::release_session_lock(const AdvisoryKey& key) {
  const auto lock = session_locks_.find(key);
  if (lock == session_locks_.end()) {
    return false;
  }
  if (--lock->second.acquisition_count == 0) {
    table_->release_lock(lock->second.request);
    session_locks_.erase(lock);
  }
  return true;
}

void AdvisoryLocks::release_session_locks() {
  if (session_locks_.empty()) {
    return;
  }
  // The next holder must see a commit for which this session has stopped waiting.
  using SessionLocks = decltype(session_locks_);
  const std::shared_ptr<SessionLocks> locks(
      new SessionLocks, [&table = *table_, owner = owner_](SessionLocks* unused_locks) {
        const std::unique_ptr<SessionLocks> released_locks(unused_locks);
        for (auto& [key, lock] : *released_locks) {
          table.release_lock(lock.request);
        }
      });
  locks->swap(session_locks_);
  if (primary_state_ != nullptr) {
    primary_state_->retain_session_locks(*owner_, locks);
  }
}

}  // namespace walshift::transaction
