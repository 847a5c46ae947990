#include "transaction/lock/lock_table.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <random>

#include "common/check.h"
#include "common/checksum.h"
#include "common/mutex.h"
#include "runtime/wait.h"
#include "transaction/keys.h"
#include "transaction/lock/fast_path_locks.h"
#include "transaction/lock/lock_entry.h"

namespace walshift::transaction {
namespace {

using runtime::WakeupList;

constexpr size_t kShardCount = 32;
// A row's waits are sampled at this interval, after as many that all are.
constexpr uint64_t kWaitSampleInterval = 32;

void check_lock_deadline(TimePoint deadline) {
  if (get_monotonic_time() >= deadline) {
    throw Error(sql_state::kLockNotAvailable, "canceling statement due to lock timeout");
  }
}

// `next` describes one commit. The result also describes the pending ones before it.
PendingVersion combine_versions(const PendingVersion& previous, PendingVersion next) {
  next.existence_lsn = std::max(next.existence_lsn, previous.existence_lsn);
  if (next.monotonic_lsn == next.lsn) {
    return next;
  }
  ColumnDirections directions = previous.directions;
  directions.increased_mask |= next.directions.increased_mask;
  directions.decreased_mask |= next.directions.decreased_mask;
  directions.assigned_mask |= next.directions.assigned_mask;
  if ((directions.increased_mask & directions.decreased_mask) != 0) {
    next.monotonic_lsn = previous.lsn;
  } else {
    next.monotonic_lsn = previous.monotonic_lsn;
    next.directions = directions;
  }
  return next;
}

// Moves `request` to the position of its owner's new priority.
void requeue_request(LockRequest& request) {
  LockEntry& entry = *request.entry;
  WakeupList wakeups;
  const LockGuard guard(entry.shard.mutex);
  if (request.is_granted) {
    return;
  }
  if (entry.is_row_lock) {
    entry.dequeue_waiter(std::ranges::find(entry.waiting, &request));
    entry.add_waiter(request, wakeups);
    entry.grant_waiters(wakeups);
  } else {
    request.priority_time = request.owner->priority_time;
    entry.mark_blocking_holders(request, wakeups);
  }
}

}  // namespace

LockTable::LockTable(Duration deadlock_timeout)
    : deadlock_timeout_(deadlock_timeout),
      shards_(kShardCount),
      fast_path_(std::make_unique<FastPathLocks>([this](Oid oid, LockRequest& request) {
        // No conflicting request exists, or it would have transferred this lock.
        const AcquireResult result =
            acquire_lock(make_system_key(SystemKey::kObjectLock, oid), request,
                         {.should_wait = false, .object_oid = oid});
        WALSHIFT_CHECK(result.outcome != Outcome::kUnavailable);
      })) {}

LockTable::~LockTable() = default;

LockShard& LockTable::get_shard(uint64_t hash) { return shards_[(hash >> 56) % kShardCount]; }

bool LockTable::are_modes_conflicting(LockMode left, LockMode right) {
  return (get_conflict_mask({.mode = left}) & get_mode_bit({.mode = right})) != 0;
}

bool LockTable::includes_mode(LockMode mode, LockMode weaker) {
  return (get_conflict_mask({.mode = weaker}) & ~get_conflict_mask({.mode = mode})) == 0;
}

Escrow& LockTable::get_escrow(const LockRequest& request) { return *request.entry->escrow; }

std::string_view LockTable::get_key(const LockRequest& request) { return request.entry->key; }

void LockTable::prefetch_entry(const LockRequest& request) { prefetch_object(request.entry); }

LockTable::AcquireResult LockTable::acquire_lock(std::string_view key, LockRequest& request,
                                                 const AcquireOptions& options) {
  // In the queue, the request could end up behind another client's.
  while (true) {
    if (const auto result = try_acquire_lock(key, request, options)) [[likely]] {
      return *result;
    }
    check_lock_deadline(options.deadline);
    runtime::sleep_for(1ms);
  }
}

// Returns nullopt if `request` may not be queued and only internal locks block it.
std::optional<LockTable::AcquireResult> LockTable::try_acquire_lock(std::string_view key,
                                                                    LockRequest& request,
                                                                    const AcquireOptions& options) {
  const uint64_t hash = compute_checksum(key);
  LockShard& shard = get_shard(hash);
  WakeupList wakeups;
  UniqueLock guard(shard.mutex);
  LockEntry* const found = shard.entries.find_entry(key, hash);
  LockEntry& entry = found != nullptr
                         ? *found
                         : shard.entries.add_entry(std::make_unique<LockEntry>(shard, key, hash));
  assume_held(entry.shard.mutex);  // It is shard.mutex.
  if (entry.reference_count == 0) {
    entry.is_row_lock = options.value_buffer != nullptr;
    entry.object_oid = options.object_oid;
  }
  request.own_conflict_count = 0;
  request.blocked_by_owner_mask = 0;
  request.is_sampled_wait = false;
  bool is_blocked = false;
  // Callers remember their table locks, but not the shared row locks that they hold.
  if ((entry.granted_modes.get_mask() & get_conflict_mask(request)) != 0 ||
      !entry.waiting.empty() || (entry.is_row_lock && !entry.granted.empty())) {
    for (const LockMode mode : options.spilled_modes) {
      request.blocked_by_owner_mask |= get_conflict_mask({.mode = mode});
    }
    for (const auto& [owner, held] : entry.granted) {
      if (owner != request.owner) {
        continue;
      }
      if (held->mode == request.mode) {
        return AcquireResult{Outcome::kAlreadyHeld,
                             entry.copy_pending_version(options.value_buffer)};
      }
      request.blocked_by_owner_mask |= get_conflict_mask(*held);
      request.own_conflict_count += are_modes_conflicting(held->mode, request.mode) ? 1 : 0;
    }
    const auto position = entry.find_position(request, request.owner->priority_time);
    const auto first_conflict = entry.find_first_waiter(get_conflict_mask(request));
    is_blocked = entry.is_blocked_by_holder(request) ||
                 (first_conflict < position && !entry.can_pass_waiter(**first_conflict));
  }
  if (is_blocked && !options.should_wait) {
    return entry.is_blocked_only_internally(request)
               ? std::nullopt
               : std::optional(AcquireResult{Outcome::kUnavailable});
  }
  request.entry = &entry;
  ++entry.reference_count;
  if (!is_blocked) {
    entry.add_holder(request);
    return AcquireResult{Outcome::kAcquired, entry.copy_pending_version(options.value_buffer)};
  }
  begin_wait(request, options.is_waiting);
  request.grant_number = entry.grant_count;
  entry.add_waiter(request, wakeups);
  guard.unlock();
  wakeups.unpark_tasks();
  // Counts the wait, and copies the pending version to `value_buffer` unless that is null.
  const auto finish_wait = [&](std::string* value_buffer) {
    const Duration duration = get_monotonic_time() - request.owner->wait_start_time;
    const LockGuard lock(shard.mutex);
    LockWaitTotals& totals = shard.wait_totals[options.object_oid];
    ++totals.count;
    totals.duration += duration;
    if (entry.is_row_lock && !entry.is_commit_lock(request)) {
      const uint64_t count = shard.row_waits.record_wait(key, options.object_oid, duration);
      request.is_sampled_wait = count < kWaitSampleInterval || count % kWaitSampleInterval == 0;
    }
    return entry.copy_pending_version(value_buffer);
  };
  // The lock is contended, so others will queue behind this task until its transaction ends.
  runtime::Task::get_current().set_urgent(true);
  const runtime::WaitScope scope(options.value_buffer != nullptr ? runtime::WaitEvent::kRowLock
                                                                 : runtime::WaitEvent::kObjectLock);
  try {
    if (options.is_intermittent) {
      wait_intermittently(request, options.deadline);
    }
    if (!wait_for_grant(request, options)) {
      finish_wait(nullptr);
      release_lock(request);
      return AcquireResult{Outcome::kUnavailable};
    }
  } catch (...) {
    finish_wait(nullptr);
    release_lock(request);
    throw;
  }
  return AcquireResult{Outcome::kAcquiredAfterWait, finish_wait(options.value_buffer)};
}

// Returns false if `request` is obsolete.
bool LockTable::wait_for_grant(LockRequest& request, const AcquireOptions& options) {
  const auto is_granted = [&] { return request.is_granted.load(std::memory_order_acquire); };
  const auto needs_check = [&] {
    return options.is_obsolete != nullptr && request.needs_obsolescence_check;
  };
  const auto needs_requeue = [&] {
    return request.owner->priority_time.load() < request.priority_time;
  };
  request.needs_obsolescence_check = true;
  // Reservations come in any order, so only the queue can make a cycle of them. They look early.
  Duration interval =
      request.entry->is_reservation(request) ? deadlock_timeout_ / 16 : deadlock_timeout_;
  for (TimePoint search_time = make_deadline(interval); !is_granted();) {
    if (needs_check()) {
      request.needs_obsolescence_check = false;
      if ((*options.is_obsolete)()) {
        return false;
      }
    } else if (needs_requeue()) {
      requeue_request(request);
    } else if (!runtime::Task::get_current().wait_until(
                   [&] { return is_granted() || needs_check() || needs_requeue(); },
                   std::min(options.deadline, search_time))) {
      check_lock_deadline(options.deadline);
      resolve_deadlock(request);
      interval = std::min(2 * interval, deadlock_timeout_);
      search_time = make_deadline(interval);
    }
  }
  return true;
}

// Returns when `request` is granted, or is queued and `deadline` has passed.
void LockTable::wait_intermittently(LockRequest& request, TimePoint deadline) {
  constexpr Duration kMaxQueueTime = 50ms;
  runtime::Task& task = runtime::Task::get_current();
  LockEntry& entry = *request.entry;
  // With equal pauses, the requests of a deadlock might never be queued at the same time.
  std::minstd_rand random(std::random_device{}());
  const auto wait_for = [&](Duration duration) {
    return task.wait_until([&] { return request.is_granted.load(); },
                           std::min(deadline, make_deadline(duration))) ||
           get_monotonic_time() >= deadline;
  };
  while (!wait_for(kMaxQueueTime)) {
    resolve_deadlock(request);
    const auto update_queue = [&](bool should_queue) {
      WakeupList wakeups;
      const LockGuard guard(entry.shard.mutex);
      if (request.is_granted) {
        return;
      }
      request.owner->waiting_request = should_queue ? &request : nullptr;
      if (should_queue) {
        entry.add_waiter(request, wakeups);
      } else {
        entry.dequeue_waiter(std::ranges::find(entry.waiting, &request));
      }
      entry.grant_waiters(wakeups);
    };
    update_queue(false);
    const absl::Cleanup queue_again = [&] { update_queue(true); };
    wait_for(100ms + static_cast<int>(random() % 200) * 1ms);
  }
}

void LockTable::release_lock_early(LockRequest& request, const PendingVersion& version) {
  LockEntry& entry = *request.entry;
  WakeupList wakeups;
  const LockGuard guard(entry.shard.mutex);
  entry.pending_version = combine_versions(entry.pending_version, version);
  entry.pending_writer = &request;
  entry.remove_holder(request);
  entry.grant_waiters(wakeups);
  entry.recheck_waiters_after_write(wakeups);
}

void LockTable::release_lock(LockRequest& request) {
  if (request.entry == nullptr) {
    return;
  }
  LockEntry& entry = *request.entry;
  WakeupList wakeups;
  const LockGuard guard(entry.shard.mutex);
  if (request.is_granted.load(std::memory_order_relaxed)) {
    entry.remove_holder(request);
  } else if (request.owner->waiting_request == &request) {
    entry.remove_waiter(request);
  } else if (entry.pending_writer == &request) {
    entry.pending_version = {};
    entry.pending_writer = nullptr;
  }
  request.entry = nullptr;
  if (--entry.reference_count == 0) {
    entry.shard.entries.remove_entry(entry);
  } else {
    entry.grant_waiters(wakeups);
  }
}

void LockTable::recheck_waiters(std::string_view key) {
  const uint64_t hash = compute_checksum(key);
  LockShard& shard = get_shard(hash);
  WakeupList wakeups;
  const LockGuard guard(shard.mutex);
  if (const LockEntry* entry = shard.entries.find_entry(key, hash)) {
    for (LockRequest* waiter : entry->waiting) {
      recheck_waiter(*waiter, wakeups);
    }
  }
}

Lsn LockTable::get_pending_lsn(std::string_view key) {
  const uint64_t hash = compute_checksum(key);
  LockShard& shard = get_shard(hash);
  const LockGuard guard(shard.mutex);
  const LockEntry* entry = shard.entries.find_entry(key, hash);
  return entry != nullptr ? entry->pending_version.lsn : kInvalidLsn;
}

bool LockTable::call_if_unused(std::string_view key, const std::function<bool()>& function) {
  const uint64_t hash = compute_checksum(key);
  LockShard& shard = get_shard(hash);
  const LockGuard guard(shard.mutex);
  return shard.entries.find_entry(key, hash) == nullptr && function();
}

std::vector<std::string> LockTable::list_used_keys(std::string_view begin, std::string_view end) {
  std::vector<std::string> keys;
  for (LockShard& shard : shards_) {
    runtime::yield_if_due();
    const LockGuard guard(shard.mutex);
    for (const LockEntry* entry : shard.entries.list_entries()) {
      if (entry->key >= begin && entry->key < end) {
        keys.push_back(entry->key);
      }
    }
  }
  return keys;
}

}  // namespace walshift::transaction
