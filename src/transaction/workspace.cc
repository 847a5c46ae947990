#include "transaction/workspace.h"

#include "transaction/keys.h"

namespace walshift::transaction {

LockTable::AcquireResult Workspace::acquire_lock(std::string_view key, LockMode mode,
                                                 const LockTable::AcquireOptions& options) {
  if (unused_request_ == nullptr) {
    unused_request_ = std::pmr::polymorphic_allocator<>(&arena_).new_object<LockRequest>();
    unused_request_->owner = owner_.get();
  }
  unused_request_->mode = mode;
  const LockTable::AcquireResult result = lock_table_.acquire_lock(key, *unused_request_, options);
  if (unused_request_->entry != nullptr) {
    locks_.push_back(std::exchange(unused_request_, nullptr));
  }
  return result;
}

std::optional<Workspace::KeyLock> Workspace::lock_key(std::string_view key, bool should_wait,
                                                      TimePoint deadline, RowLockMode mode) {
  const auto [outcome, pending_version] = acquire_lock(
      key, static_cast<LockMode>(mode), {should_wait, deadline, &value_buffer_, is_waiting_});
  if (outcome == LockTable::Outcome::kUnavailable) {
    return std::nullopt;
  }
  return KeyLock{outcome == LockTable::Outcome::kAlreadyHeld ? nullptr : locks_.back(),
                 pending_version};
}

LockTable::Outcome Workspace::lock_object(uint64_t object_id, LockMode mode, bool should_wait,
                                          TimePoint deadline) {
  for (const ObjectLock& lock : object_locks_) {
    if (lock.object_id == object_id && lock.mode == mode) {
      return LockTable::Outcome::kAlreadyHeld;
    }
  }
  const size_t lock_index = locks_.size();
  const auto result = acquire_lock(make_system_key(SystemKey::kObjectLock, object_id), mode,
                                   {should_wait, deadline, nullptr, is_waiting_});
  if (locks_.size() > lock_index) {
    object_locks_.push_back({object_id, mode, lock_index});
  }
  return result.outcome;
}

bool Workspace::lock_advisory_key(std::string_view key, LockMode mode, bool should_wait,
                                  TimePoint deadline) {
  return acquire_lock(key, mode, {should_wait, deadline, nullptr, is_waiting_}).outcome !=
         LockTable::Outcome::kUnavailable;
}

void Workspace::release_locks_from(size_t lock_index) {
  while (!object_locks_.empty() && object_locks_.back().lock_index >= lock_index) {
    object_locks_.pop_back();
  }
  for (; locks_.size() > lock_index; locks_.pop_back()) {
    lock_table_.release_lock(*locks_.back());
    runtime::yield_if_due(runtime::Interrupts::kNone);
  }
}

void Workspace::release_written_keys(Lsn commit_lsn) {
  for (LockRequest* lock : locks_) {
    // A shared lock does not exclude the next writer, whose version it must not replace.
    if (lock->entry == nullptr || lock->mode < LockMode::kExclusive) {
      continue;
    }
    if (const Write* write = write_set_.find_write(LockTable::get_key(*lock))) {
      lock_table_.release_lock_early(*lock, {commit_lsn, write->value});
      runtime::yield_if_due(runtime::Interrupts::kNone);
    }
  }
}

}  // namespace walshift::transaction
