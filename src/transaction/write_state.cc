#include "transaction/write_state.h"

#include <absl/cleanup/cleanup.h>

#include "common/cache_line.h"
#include "transaction/key_update_log.h"
#include "transaction/keys.h"
#include "transaction/reservation_set.h"

namespace walshift::transaction {
namespace {

using Outcome = LockTable::Outcome;

constexpr size_t kMaxReservedSize = size_t{2} << 20;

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

WriteState::WriteState(LockTable& lock_table, SpilledLocks& spilled_locks,
                       SpillDirectory& spill_directory, std::atomic<bool>* is_waiting,
                       std::shared_ptr<LockOwner> owner)
    : lock_table_(lock_table),
      spilled_locks_(spilled_locks),
      spill_directory_(spill_directory),
      is_waiting_(is_waiting),
      owner_(std::move(owner)) {
  // A growing vector would leave its old elements in the arena.
  key_locks_.reserve(8);
  object_locks_.reserve(4);
}

void WriteState::list_hot_memory(PrefetchList& list) const {
  list.add_object(this);
  write_set_->list_hot_memory(list);
}

void WriteState::prefetch_key_locks() const {
  constexpr size_t kMaxCount = 32;
  for (const LockRequest* lock :
       std::span(key_locks_).first(std::min(key_locks_.size(), kMaxCount))) {
    if (lock != nullptr) {
      LockTable::prefetch_entry(*lock);
    }
  }
}

WriteState::~WriteState() {
  prefetch_key_locks();
  reservations_ = nullptr;
  release_key_locks_from(0);
  registration_ = nullptr;
  release_object_locks_from(0);
  owner_->session_task->set_blocking_others(false);
  owner_->priority_time.store(kNoDeadline, std::memory_order_relaxed);
}

// Like LockTable::acquire_lock, but treats a lock in the spill as held.
LockTable::AcquireResult WriteState::acquire_lock_after_spill(std::string_view key,
                                                              LockRequest& request,
                                                              LockTable::AcquireOptions options) {
  const bool should_wait = std::exchange(options.should_wait, false);
  const LockTable::AcquireResult result = lock_table_.acquire_lock(key, request, options);
  if (result.outcome != Outcome::kUnavailable) {
    return result;
  }
  const std::vector<LockMode> held_modes = spill_->get_lock_modes(key);
  options.spilled_modes = held_modes;
  // A transaction that holds a key of this one's spill is about to find that conflict.
  options.should_wait = should_wait || std::ranges::any_of(held_modes, [&](LockMode mode) {
                          return LockTable::includes_mode(mode, request.mode);
                        });
  return lock_table_.acquire_lock(key, request, options);
}

LockTable::AcquireResult WriteState::acquire_key_lock(std::string_view key, LockRequest& request,
                                                      LockTable::AcquireOptions options) {
  while (true) {
    const LockTable::AcquireResult result = spill_ == nullptr
                                                ? lock_table_.acquire_lock(key, request, options)
                                                : acquire_lock_after_spill(key, request, options);
    if (request.entry == nullptr || spilled_locks_.is_empty()) [[likely]] {
      return result;
    }
    absl::Cleanup release_key = [&] { lock_table_.release_lock(request); };
    const std::optional<std::string> wait_key =
        spilled_locks_.find_conflict(key, request.mode, spill_.get());
    if (!wait_key) {
      std::move(release_key).Cancel();
      return result;
    }
    std::move(release_key).Invoke();
    if (!options.should_wait) {
      return {Outcome::kUnavailable};
    }
    LockRequest spill_request{owner_.get(), LockMode::kShare};
    if (lock_table_.acquire_lock(*wait_key, spill_request, options).outcome ==
        Outcome::kUnavailable) {
      return {Outcome::kUnavailable};
    }
    lock_table_.release_lock(spill_request);
  }
}

std::optional<WriteState::KeyLock> WriteState::lock_key(std::string_view key, Oid table_oid,
                                                        bool should_wait, TimePoint deadline,
                                                        RowLockMode mode,
                                                        const std::function<bool()>* is_obsolete) {
  if (unused_request_ == nullptr) {
    unused_request_ = create_request(write_set_->get_arena(), *owner_, {});
  }
  LockRequest* request = unused_request_;
  if (mode == RowLockMode::kReserve) {
    if (LockRequest& lock = reservations_->get_rows().find(key)->second.lock;
        lock.entry == nullptr) {
      lock.owner = owner_.get();
      request = &lock;
    }
  }
  request->mode = static_cast<LockMode>(mode);
  request->write_count = write_set_->get_write_count();
  request->is_rechecked_after_write = rechecks_after_writes_;
  request->is_internal = is_backfill_ && mode == RowLockMode::kShare;
  const auto [outcome, pending_version] = acquire_key_lock(key, *request,
                                                           {.should_wait = should_wait,
                                                            .deadline = deadline,
                                                            .value_buffer = &value_buffer_,
                                                            .is_waiting = is_waiting_,
                                                            .object_oid = table_oid,
                                                            .is_obsolete = is_obsolete});
  if (outcome == Outcome::kUnavailable) {
    return std::nullopt;
  }
  if (unused_request_->entry == nullptr) {
    return KeyLock{nullptr, pending_version};
  }
  return KeyLock{key_locks_.emplace_back(std::exchange(unused_request_, nullptr)), pending_version};
}

void WriteState::add_keyless_write(EntryType type, std::string_view value) {
  spill_if_due();
  write_set_->add_write({.type = type, .value = copy_bytes(value)});
}

void WriteState::add_notification(const Notification& notification) {
  if (notifications_ == nullptr) {
    notifications_ = std::make_unique<NotificationSet>();
  }
  if (const std::string value = encode_notification(notification);
      notifications_->add_notification(value, write_set_->get_write_count())) {
    add_keyless_write(EntryType::kNotification, value);
  }
}

ReservationSet& WriteState::get_reservations() {
  if (reservations_ == nullptr) {
    reservations_ = std::make_unique<ReservationSet>(lock_table_);
  }
  return *reservations_;
}

bool WriteState::can_add_reservation() const {
  return reservations_->get_memory().get_size() < kMaxReservedSize;
}

bool WriteState::try_charge_reservation(const ReservedUpdate& update, size_t row_size) {
  size_t size = 2 * (kLockSize + row_size) + sizeof(Escrow::Reservation);
  for (const ColumnValue& assignment : update.assignments) {
    size += 2 * assignment.value.get_shared_size();
  }
  MemoryReservation& memory = reservations_->get_memory();
  return size <= kMaxReservedSize && try_grow_reservation(memory, memory.get_size() + size);
}

std::optional<WriteState::KeyLock> WriteState::try_append_lock(std::string_view key) {
  static_assert(static_cast<LockMode>(RowLockMode::kNoKeyUpdate) == LockMode::kExclusive);
  const size_t index = spilled_lock_count_ + key_locks_.size();
  const auto append_lock = [&] {
    registration_->add_key(key);
    return spill_->try_append_lock(key, index);
  };
  if (registration_ == nullptr || !lock_table_.call_if_unused(key, std::cref(append_lock))) {
    return std::nullopt;
  }
  key_locks_.push_back(nullptr);
  if (spilled_locks_.find_conflict(key, LockMode::kExclusive, spill_.get())) {
    spill_->remove_appended_locks(index);
    register_spill();
    return std::nullopt;
  }
  return KeyLock{};
}

// Replacing a registration makes its waiters look again.
void WriteState::register_spill() {
  registration_ = std::make_unique<SpilledLocks::Registration>(spilled_locks_, spill_, *owner_);
}

Outcome WriteState::lock_object(uint64_t object_id, LockMode mode, WaitPolicy policy,
                                TimePoint deadline) {
  for (const ObjectLock& lock : object_locks_) {
    if (lock.object_id == object_id && lock.mode == mode) {
      return Outcome::kAlreadyHeld;
    }
  }
  const Oid oid = object_id <= UINT32_MAX ? static_cast<Oid>(object_id) : kInvalidOid;
  if (oid != kInvalidOid && FastPathLocks::is_weak_mode(mode)) {
    LockRequest* request = create_request(arena_, *owner_, mode);
    if (lock_table_.get_fast_path().try_acquire_lock(owner_, oid, *request)) {
      add_object_lock({object_id, mode, request});
      return Outcome::kAcquired;
    }
  }
  const bool is_intermittent = policy == WaitPolicy::kWaitIntermittently;
  return acquire_object_lock(make_system_key(SystemKey::kObjectLock, object_id), object_id, mode,
                             {policy == WaitPolicy::kWait || is_intermittent, deadline, nullptr,
                              is_waiting_, oid, is_intermittent});
}

// It stays in memory, because a session's advisory lock does not look for conflicts in spills.
bool WriteState::lock_advisory_key(std::string_view key, LockMode mode, bool should_wait,
                                   TimePoint deadline) {
  return acquire_object_lock(key, std::nullopt, mode,
                             {should_wait, deadline, nullptr, is_waiting_}) !=
         Outcome::kUnavailable;
}

Outcome WriteState::acquire_object_lock(std::string_view key, std::optional<uint64_t> object_id,
                                        LockMode mode, const LockTable::AcquireOptions& options) {
  LockRequest* request = create_request(arena_, *owner_, mode);
  FastPathLocks::Exclusion exclusion;
  if (options.object_oid != kInvalidOid && FastPathLocks::is_strong_mode(mode)) {
    exclusion = lock_table_.get_fast_path().exclude_object(options.object_oid);
  }
  const Outcome outcome = lock_table_.acquire_lock(key, *request, options).outcome;
  if (request->entry != nullptr) {
    add_object_lock({object_id, mode, request, std::move(exclusion)});
  }
  return outcome;
}

bool WriteState::has_writes_or_explicit_locks() const {
  return write_set_->get_write_count() > 0 || spilled_lock_count_ + key_locks_.size() > 0 ||
         std::ranges::any_of(object_locks_, [](const ObjectLock& lock) {
           return !lock.object_id || lock.request->mode > LockMode::kRowExclusive;
         });
}

void WriteState::add_object_lock(ObjectLock lock) {
  object_locks_.push_back(std::move(lock));
  object_lock_memory_.add_bytes(kLockSize, "table and advisory locks");
}

Savepoint WriteState::create_savepoint() const {
  return {write_set_->get_write_count(), spilled_lock_count_ + key_locks_.size(),
          object_locks_.size()};
}

void WriteState::rollback_to_savepoint(const Savepoint& savepoint) {
  write_set_->truncate_writes(savepoint.write_count);
  if (notifications_ != nullptr) {
    notifications_->truncate_notifications(savepoint.write_count);
  }
  if (reservations_ != nullptr) {
    reservations_->cancel_from(savepoint.write_count);
  }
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

void WriteState::release_key_locks_from(size_t lock_index) {
  for (; key_locks_.size() > lock_index; key_locks_.pop_back()) {
    if (key_locks_.back() != nullptr) {
      lock_table_.release_lock(*key_locks_.back());
      runtime::yield_if_due(runtime::Interrupts::kNone);
    }
  }
}

void WriteState::release_object_locks_from(size_t lock_index) {
  for (; object_locks_.size() > lock_index; object_locks_.pop_back()) {
    if (LockRequest& request = *object_locks_.back().request;
        !FastPathLocks::try_release_lock(request)) {
      lock_table_.release_lock(request);
    }
    runtime::yield_if_due(runtime::Interrupts::kNone);
  }
}

void WriteState::reserve_memory_or_spill() {
  const size_t threshold_size = spill_directory_.get_threshold_size();
  if (const size_t size = get_memory_size();
      size < threshold_size && try_grow_reservation(spillable_memory_, size)) {
    next_check_size_ = std::min(threshold_size, size + MemoryReservation::kGranularity);
    return;
  }
  spill_memory();
  spill_directory_.check_transaction_size(spilled_batches_.back().total_size);
}

void WriteState::spill_memory() {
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
      spill_ = std::make_shared<Spill>(spill_directory_);
    }
    total_size += spill_->add_batch(write_set_->list_writes(), locks);
  });
  if (registration_ == nullptr && !locks.empty()) {
    register_spill();
  }
  for (const SpilledLock& lock : locks) {
    registration_->add_key(lock.key);
    runtime::yield_if_due(runtime::Interrupts::kNone);
  }
  spilled_batches_.push_back({create_savepoint(), total_size});
  spilled_lock_count_ += key_locks_.size();
  release_key_locks_from(0);
  unused_request_ = nullptr;
  write_set_ = std::make_shared<WriteSet>(spill_, write_set_->get_write_count());
  spillable_memory_.release_all();
  next_check_size_ = kMinThresholdSize;
}

bool WriteState::try_spill_run(const BlockRun& run, Oid table_oid, bool needs_locks,
                               bool is_sparse) {
  if (spill_ == nullptr || get_memory_size() > 0) {
    spill_memory();
  }
  if (!spill_->get_blocks().can_add_run(run) || spill_->has_any_key(run)) {
    return false;
  }
  if (needs_locks) {
    if (registration_ == nullptr) {
      register_spill();
    }
    registration_->add_all_keys();
  }
  const size_t write_index = write_set_->get_write_count();
  uint64_t total_size = spilled_batches_.empty() ? 0 : spilled_batches_.back().total_size;
  runtime::run_blocking(
      [&] { total_size += spill_->get_blocks().add_run(run, table_oid, write_index, is_sparse); });
  unused_request_ = nullptr;
  write_set_ = std::make_shared<WriteSet>(spill_, write_index + 1);
  ++spilled_lock_count_;  // So that a rollback wakes the waiters.
  spilled_batches_.push_back({create_savepoint(), total_size});
  spill_directory_.check_transaction_size(total_size);
  // Whoever locks a key from here on finds the run. Locks move from the table to spills.
  const storage::KeyRange range = run.get_range();
  return !needs_locks || !(run.has_any_key(lock_table_.list_used_keys(range.begin, range.end)) ||
                           spilled_locks_.has_any_key(run, spill_.get()));
}

void WriteState::release_written_keys(Lsn commit_lsn, KeyUpdateLog& exclusive_update_log) {
  if (reservations_ != nullptr) {
    reservations_->mark_committed(commit_lsn);
  }
  prefetch_key_locks();
  for (LockRequest* lock : key_locks_) {
    // A shared lock does not exclude the next writer, whose version it must not replace.
    if (lock->entry == nullptr || !LockTable::are_modes_conflicting(lock->mode, lock->mode)) {
      continue;
    }
    if (const Write* write = write_set_->find_write(LockTable::get_key(*lock))) {
      const bool changes_existence =
          write->value.has_value() != write_set_->get_original_value(*write).has_value();
      if (write->is_exclusive_update(lock->mode, lock->write_count)) {
        exclusive_update_log.add_update({write->key, write->key}, commit_lsn);
      }
      PendingVersion version{commit_lsn, write->value, changes_existence ? commit_lsn : kInvalidLsn,
                             commit_lsn};
      if (lock->mode == static_cast<LockMode>(RowLockMode::kApply)) {
        version.monotonic_lsn = kInvalidLsn;
        version.directions = reservations_->get_rows().find(write->key)->second.directions;
      }
      lock_table_.release_lock_early(*lock, version);
      runtime::yield_if_due(runtime::Interrupts::kNone);
    }
  }
  // A chunked commit leaves no pending versions, so the escrows must outlive its apply.
  if (spill_ == nullptr) {
    reservations_ = nullptr;
  }
}

}  // namespace walshift::transaction
