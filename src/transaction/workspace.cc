#include "transaction/workspace.h"

#include "transaction/keys.h"
#include "transaction/primary_state.h"

namespace walshift::transaction {
namespace {

using Outcome = LockTable::Outcome;

LockRequest* create_request(std::pmr::memory_resource& arena, LockOwner& owner, LockMode mode) {
  auto* request = std::pmr::polymorphic_allocator<>(&arena).new_object<LockRequest>();
  request->owner = &owner;
  request->mode = mode;
  return request;
}

bool try_grow_reservation(MemoryReservation& reservation, size_t size) {
  // Spilling less would turn ordinary transactions into chunked ones whenever memory is short, so
  // those may together exceed the work memory by an eighth.
  constexpr size_t kMaxOrdinarySize = size_t{256} << 10;
  const size_t increase = size - std::min(size, reservation.get_size());
  if (size < kMaxOrdinarySize && get_reserved_work_memory() < get_work_memory_limit() / 8 * 9) {
    reservation.force_add_bytes(increase);
    return true;
  }
  return reservation.try_add_bytes(increase);
}

}  // namespace

Workspace::Workspace(PrimaryState& state, std::atomic<bool>* is_waiting,
                     std::shared_ptr<LockOwner> owner)
    : state_(state),
      lock_table_(state.get_lock_table()),
      is_waiting_(is_waiting),
      owner_(std::move(owner)) {}

Workspace::~Workspace() {
  release_key_locks_from(0);
  registration_ = nullptr;
  release_object_locks_from(0);
  owner_->session_task->set_blocking_others(false);
}

// Like LockTable::acquire_lock, but treats a lock in the spill as held.
LockTable::AcquireResult Workspace::acquire_lock_after_spill(std::string_view key,
                                                             LockRequest& request,
                                                             LockTable::AcquireOptions options) {
  const bool should_wait = std::exchange(options.should_wait, false);
  const LockTable::AcquireResult result = lock_table_.acquire_lock(key, request, options);
  if (result.outcome != Outcome::kUnavailable) {
    return result;
  }
  const std::vector<LockMode> held_modes = spill_->get_lock_modes(key);
  options.is_upgrade = !held_modes.empty();
  // A transaction that holds a key of this one's spill is about to find that conflict.
  options.should_wait =
      should_wait || (options.is_upgrade && std::ranges::max(held_modes) >= request.mode);
  return lock_table_.acquire_lock(key, request, options);
}

LockTable::AcquireResult Workspace::acquire_key_lock(std::string_view key, LockMode mode,
                                                     LockTable::AcquireOptions options) {
  const SpilledLocks& spilled_locks = state_.get_spilled_locks();
  while (true) {
    if (unused_request_ == nullptr) {
      unused_request_ = create_request(write_set_->get_arena(), *owner_, mode);
    }
    unused_request_->mode = mode;
    unused_request_->write_count = write_set_->get_write_count();
    unused_request_->is_rechecked_after_write = rechecks_after_writes_;
    unused_request_->is_internal =
        is_backfill_ && mode == static_cast<LockMode>(RowLockMode::kShare);
    const LockTable::AcquireResult result =
        spill_ == nullptr ? lock_table_.acquire_lock(key, *unused_request_, options)
                          : acquire_lock_after_spill(key, *unused_request_, options);
    if (unused_request_->entry == nullptr) {
      return result;
    }
    key_locks_.push_back(std::exchange(unused_request_, nullptr));
    if (spilled_locks.is_empty()) [[likely]] {
      return result;
    }
    const std::optional<std::string> wait_key =
        spilled_locks.find_conflict(key, mode, spill_.get());
    if (!wait_key) {
      return result;
    }
    unused_request_ = key_locks_.back();
    key_locks_.pop_back();
    lock_table_.release_lock(*unused_request_);
    if (!options.should_wait) {
      return {Outcome::kUnavailable};
    }
    unused_request_->mode = LockMode::kShare;
    if (lock_table_.acquire_lock(*wait_key, *unused_request_, options).outcome ==
        Outcome::kUnavailable) {
      return {Outcome::kUnavailable};
    }
    lock_table_.release_lock(*unused_request_);
  }
}

std::optional<Workspace::KeyLock> Workspace::lock_key(std::string_view key, bool should_wait,
                                                      TimePoint deadline, RowLockMode mode,
                                                      const std::function<bool()>* is_obsolete) {
  const auto [outcome, pending_version] = acquire_key_lock(key, static_cast<LockMode>(mode),
                                                           {.should_wait = should_wait,
                                                            .deadline = deadline,
                                                            .value_buffer = &value_buffer_,
                                                            .is_waiting = is_waiting_,
                                                            .is_obsolete = is_obsolete});
  if (outcome == Outcome::kUnavailable) {
    return std::nullopt;
  }
  return KeyLock{outcome == Outcome::kAlreadyHeld ? nullptr : key_locks_.back(), pending_version};
}

std::optional<Workspace::KeyLock> Workspace::try_append_lock(std::string_view key) {
  static_assert(static_cast<LockMode>(RowLockMode::kNoKeyUpdate) == LockMode::kExclusive);
  const size_t index = spilled_lock_count_ + key_locks_.size();
  const auto append_lock = [&] { return spill_->try_append_lock(key, index); };
  if (registration_ == nullptr || !lock_table_.call_if_unused(key, std::cref(append_lock))) {
    return std::nullopt;
  }
  key_locks_.push_back(nullptr);
  if (state_.get_spilled_locks().find_conflict(key, LockMode::kExclusive, spill_.get())) {
    spill_->remove_appended_locks(index);
    register_spill();
    return std::nullopt;
  }
  return KeyLock{};
}

// Replacing a registration makes its waiters look again.
void Workspace::register_spill() {
  registration_ =
      std::make_unique<SpilledLocks::Registration>(state_.get_spilled_locks(), spill_, *owner_);
}

Outcome Workspace::lock_object(uint64_t object_id, LockMode mode, WaitPolicy policy,
                               TimePoint deadline) {
  for (const ObjectLock& lock : object_locks_) {
    if (lock.object_id == object_id && lock.request->mode == mode) {
      return Outcome::kAlreadyHeld;
    }
  }
  const bool is_intermittent = policy == WaitPolicy::kWaitIntermittently;
  return acquire_object_lock(make_system_key(SystemKey::kObjectLock, object_id), object_id, mode,
                             {policy == WaitPolicy::kWait || is_intermittent, deadline, nullptr,
                              is_waiting_, is_intermittent});
}

// It stays in memory, because a session's advisory lock does not look for conflicts in spills.
bool Workspace::lock_advisory_key(std::string_view key, LockMode mode, bool should_wait,
                                  TimePoint deadline) {
  return acquire_object_lock(key, std::nullopt, mode,
                             {should_wait, deadline, nullptr, is_waiting_}) !=
         Outcome::kUnavailable;
}

Outcome Workspace::acquire_object_lock(std::string_view key, std::optional<uint64_t> object_id,
                                       LockMode mode, const LockTable::AcquireOptions& options) {
  LockRequest* request = create_request(arena_, *owner_, mode);
  const Outcome outcome = lock_table_.acquire_lock(key, *request, options).outcome;
  if (request->entry != nullptr) {
    object_locks_.push_back({object_id, request});
    object_lock_reservation_.add_bytes(kLockSize, "table and advisory locks");
  }
  return outcome;
}

bool Workspace::has_writes_or_explicit_locks() const {
  return write_set_->get_write_count() > 0 || spilled_lock_count_ + key_locks_.size() > 0 ||
         std::ranges::any_of(object_locks_, [](const ObjectLock& lock) {
           return !lock.object_id || lock.request->mode > LockMode::kRowExclusive;
         });
}

Savepoint Workspace::create_savepoint() const {
  return {write_set_->get_write_count(), spilled_lock_count_ + key_locks_.size(),
          object_locks_.size()};
}

void Workspace::rollback_to_savepoint(const Savepoint& savepoint) {
  write_set_->truncate_writes(savepoint.write_count);
  release_key_locks_from(savepoint.key_lock_count -
                         std::min(savepoint.key_lock_count, spilled_lock_count_));
  const bool cancels_spilled_locks = savepoint.key_lock_count < spilled_lock_count_;
  if (cancels_spilled_locks) {
    spill_->cancel_locks(savepoint.key_lock_count, spilled_lock_count_);
  }
  if (spill_ != nullptr &&
      (spill_->remove_appended_locks(savepoint.key_lock_count) || cancels_spilled_locks)) {
    register_spill();
  }
  release_object_locks_from(savepoint.object_lock_count);
  while (!spilled_batches_.empty() &&
         (spilled_batches_.back().end.write_count > savepoint.write_count ||
          spilled_batches_.back().end.key_lock_count > savepoint.key_lock_count)) {
    spilled_batches_.pop_back();
  }
}

void Workspace::release_key_locks_from(size_t lock_index) {
  for (; key_locks_.size() > lock_index; key_locks_.pop_back()) {
    if (key_locks_.back() != nullptr) {
      lock_table_.release_lock(*key_locks_.back());
      runtime::yield_if_due(runtime::Interrupts::kNone);
    }
  }
}

void Workspace::release_object_locks_from(size_t lock_index) {
  for (; object_locks_.size() > lock_index; object_locks_.pop_back()) {
    lock_table_.release_lock(*object_locks_.back().request);
    runtime::yield_if_due(runtime::Interrupts::kNone);
  }
}

void Workspace::reserve_memory_or_spill() {
  const SpillDirectory& directory = state_.get_spill_directory();
  const size_t threshold_size = directory.get_threshold_size();
  if (const size_t size = get_memory_size();
      size < threshold_size && try_grow_reservation(reservation_, size)) {
    next_check_size_ = std::min(threshold_size, size + MemoryReservation::kGranularity);
    return;
  }
  spill_memory();
  directory.check_transaction_size(spilled_batches_.back().total_size);
}

void Workspace::spill_memory() {
  std::vector<SpilledLock> locks;
  for (size_t index = 0; index < key_locks_.size(); ++index) {
    if (const LockRequest* request = key_locks_[index];
        request != nullptr && request->entry != nullptr) {
      locks.push_back({LockTable::get_key(*request), request->mode, spilled_lock_count_ + index,
                       request->write_count});
    }
  }
  uint64_t total_size = spilled_batches_.empty() ? 0 : spilled_batches_.back().total_size;
  runtime::run_blocking([&] {
    if (spill_ == nullptr) {
      spill_ = std::make_shared<Spill>(state_.get_spill_directory());
    }
    total_size += spill_->add_batch(write_set_->list_writes(), locks);
  });
  if (registration_ == nullptr && !locks.empty()) {
    register_spill();
  }
  spilled_batches_.push_back({create_savepoint(), total_size});
  spilled_lock_count_ += key_locks_.size();
  release_key_locks_from(0);
  unused_request_ = nullptr;
  write_set_ = std::make_shared<WriteSet>(spill_, write_set_->get_write_count());
  reservation_.release_all();
  next_check_size_ = kMinThresholdSize;
}

void Workspace::release_written_keys(Lsn commit_lsn) {
  for (LockRequest* lock : key_locks_) {
    // A shared lock does not exclude the next writer, whose version it must not replace.
    if (lock->entry == nullptr || lock->mode < LockMode::kExclusive) {
      continue;
    }
    if (const Write* write = write_set_->find_write(LockTable::get_key(*lock))) {
      const bool changes_existence =
          write->value.has_value() != write_set_->get_original_value(*write).has_value();
      if (write->is_exclusive_update(lock->mode, lock->write_count)) {
        state_.get_exclusive_update_log().add_update({write->key, write->key}, commit_lsn);
      }
      lock_table_.release_lock_early(
          *lock, {commit_lsn, write->value, changes_existence ? commit_lsn : kInvalidLsn});
      runtime::yield_if_due(runtime::Interrupts::kNone);
    }
  }
}

}  // namespace walshift::transaction
