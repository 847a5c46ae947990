#include "transaction/lock/lock_table.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <random>

#include "common/checksum.h"
#include "runtime/wait.h"

namespace walshift::transaction {
namespace {

using runtime::WakeupList;

constexpr size_t kShardCount = 32;
constexpr size_t kModeCount = 8;
// The number of row locks that can extend the wait of an earlier request.
constexpr uint64_t kMaxPassCount = 100;

// Bit j of element i is set if the modes with the indexes i and j conflict.
constexpr std::array<uint8_t, kModeCount> kConflictMasks = {
    0b10000000, 0b11000000, 0b11110000, 0b11111000, 0b11101100, 0b11111100, 0b11111110, 0b11111111};

size_t get_mode_index(const LockRequest& request) { return static_cast<size_t>(request.mode) - 1; }
unsigned get_mode_bit(const LockRequest& request) { return 1U << get_mode_index(request); }
unsigned get_conflict_mask(const LockRequest& request) {
  return kConflictMasks[get_mode_index(request)];
}

bool is_conflict(const LockRequest& left, const LockRequest& right) {
  return left.owner != right.owner && (get_conflict_mask(left) & get_mode_bit(right)) != 0;
}

void begin_wait(const LockRequest& request, std::atomic<bool>* is_waiting) {
  LockOwner& owner = *request.owner;
  owner.waiting_request = &request;
  owner.waiting_task = runtime::Task::get_current().shared_from_this();
  owner.is_waiting = is_waiting;
  if (is_waiting != nullptr) {
    is_waiting->store(true, std::memory_order_relaxed);
  }
}

// Returns the task that was waiting.
std::shared_ptr<runtime::Task> end_wait(LockOwner& owner) {
  if (owner.is_waiting != nullptr) {
    owner.is_waiting->store(false, std::memory_order_relaxed);
  }
  owner.waiting_request = nullptr;
  return std::move(owner.waiting_task);
}

void recheck_waiter(LockRequest& waiter, WakeupList& wakeups) {
  waiter.needs_obsolescence_check = true;
  wakeups.add_task(waiter.owner->waiting_task);
}

void check_lock_deadline(TimePoint deadline) {
  if (get_monotonic_time() >= deadline) {
    throw Error(sql_state::kLockNotAvailable, "canceling statement due to lock timeout");
  }
}

struct KeyHash {
  size_t operator()(std::string_view key) const { return compute_checksum(key); }
};

}  // namespace

// Exists while a request references it. Guarded by the mutex of its shard.
struct LockEntry {
  LockEntry(LockShard& shard, std::string_view key) : shard(shard), key(key) {}

  bool is_blocked_by_holder(const LockRequest& request) const {
    return (granted_mask & get_conflict_mask(request)) != 0 &&
           std::ranges::any_of(granted,
                               [&](auto* holder) { return is_conflict(request, *holder); });
  }

  bool is_blocked_only_internally(const LockRequest& request) const {
    return is_blocked_by_holder(request) && std::ranges::all_of(granted, [&](auto* holder) {
             return holder->is_internal || !is_conflict(request, *holder);
           });
  }

  // Returns whether a request that conflicts with no holder may pass the waiters. That ends when
  // only much later requests block the first waiter, which would otherwise starve.
  bool can_pass_waiters() const {
    const LockRequest& waiter = *waiting.front();
    return is_row_lock && std::ranges::any_of(granted, [&](auto* holder) {
             return is_conflict(waiter, *holder) &&
                    holder->grant_number <= waiter.grant_number + kMaxPassCount;
           });
  }

  void add_holder(LockRequest& request) {
    request.grant_number = ++grant_count;
    request.granted_index = static_cast<uint32_t>(granted.size());
    granted.push_back(&request);
    ++granted_counts[get_mode_index(request)];
    granted_mask |= get_mode_bit(request);
    if (!waiting.empty()) {
      request.owner->session_task->set_blocking_others(true);
    }
    request.is_granted.store(true, std::memory_order_release);
  }

  void mark_blocking_holders(const LockRequest& request) const {
    for (const LockRequest* holder : granted) {
      if (is_conflict(request, *holder)) {
        holder->owner->session_task->set_blocking_others(true);
      }
    }
  }

  void remove_holder(LockRequest& request) {
    granted.back()->granted_index = request.granted_index;
    granted[request.granted_index] = granted.back();
    granted.pop_back();
    if (--granted_counts[get_mode_index(request)] == 0) {
      granted_mask &= ~get_mode_bit(request);
    }
    request.is_granted.store(false, std::memory_order_relaxed);
  }

  void remove_waiter(LockRequest& request) {
    std::erase(waiting, &request);
    end_wait(*request.owner);
  }

  void add_waiter(LockRequest& request, bool is_first) {
    mark_blocking_holders(request);
    request.grant_number = grant_count;
    waiting_mask = (waiting.empty() ? 0 : waiting_mask) | get_mode_bit(request);
    waiting.insert(is_first ? waiting.begin() : waiting.end(), &request);
    may_have_rechecked_waiters |= request.is_rechecked_after_write;
  }

  void recheck_waiters_after_write(WakeupList& wakeups) {
    if (!std::exchange(may_have_rechecked_waiters, false)) {
      return;
    }
    for (LockRequest* waiter : waiting) {
      if (waiter->is_rechecked_after_write) {
        may_have_rechecked_waiters = true;
        recheck_waiter(*waiter, wakeups);
      }
    }
  }

  // Grants each request that is blocked by no holder and no earlier waiter. It stops when all
  // remaining modes are blocked, because nearly every session can be waiting for one row.
  void grant_waiters(WakeupList& wakeups) {
    unsigned blocked_mask = 0;
    bool can_pass = false;
    for (auto next = waiting.begin();
         next != waiting.end() && (waiting_mask & ~blocked_mask) != 0;) {
      LockRequest& request = **next;
      if ((blocked_mask & get_mode_bit(request)) != 0 || is_blocked_by_holder(request)) {
        if (next++ == waiting.begin()) {
          can_pass = can_pass_waiters();
        }
        // What blocks a row lock mode also blocks the stronger ones.
        const unsigned passing_mask = can_pass ? get_mode_bit(request) - 1 : 0;
        blocked_mask |= get_conflict_mask(request) & ~passing_mask;
      } else {
        blocked_mask |= get_conflict_mask(request);
        next = waiting.erase(next);
        wakeups.add_task(end_wait(*request.owner));
        add_holder(request);
      }
    }
  }

  PendingVersion copy_pending_version(std::string* buffer) const {
    if (buffer == nullptr) {
      return {};
    }
    if (!pending_version.value) {
      return pending_version;
    }
    return {pending_version.lsn, buffer->assign(*pending_version.value),
            pending_version.existence_lsn};
  }

  LockShard& shard;
  const std::string key;
  bool is_row_lock = false;
  uint32_t reference_count = 0;
  uint64_t grant_count = 0;
  unsigned granted_mask = 0;
  std::array<uint32_t, kModeCount> granted_counts{};
  absl::InlinedVector<LockRequest*, 2> granted;
  std::vector<LockRequest*> waiting;
  unsigned waiting_mask = 0;                // A superset of the modes in `waiting`.
  bool may_have_rechecked_waiters = false;  // Saves each commit a pass over a long queue.
  PendingVersion pending_version;
  const LockRequest* pending_writer = nullptr;
};

struct alignas(64) LockShard {
  LockEntry& find_or_add_entry(std::string_view key) {
    if (const auto found = entries.find(key); found != entries.end()) {
      return *found->second;
    }
    auto entry = std::make_unique<LockEntry>(*this, key);
    const std::string_view stored_key = entry->key;
    return *entries.emplace(stored_key, std::move(entry)).first->second;
  }

  void remove_entry(const LockEntry& entry) {
    constexpr size_t kMaxIdleCapacity = 4096;
    entries.erase(entries.find(entry.key));
    if (entries.capacity() > kMaxIdleCapacity && entries.size() < entries.capacity() / 64) {
      entries.rehash(0);
    }
  }

  AdaptiveMutex mutex;
  absl::flat_hash_map<std::string_view, std::unique_ptr<LockEntry>, KeyHash> entries;
};

namespace {

// Returns true if holders block `request` and none of them waits. A holder that starts to wait
// later looks for a cycle itself.
bool is_blocked_by_running_holders(const LockRequest& request) {
  const LockEntry& entry = *request.entry;
  const std::lock_guard guard(entry.shard.mutex);
  entry.mark_blocking_holders(request);  // A session's advisory lock outlasts its transactions.
  return entry.is_blocked_by_holder(request) &&
         std::ranges::none_of(entry.granted, [](const LockRequest* holder) {
           return holder->owner->waiting_request != nullptr;
         });
}

// Returns true if `start` transitively waits for its own owner. Needs the mutexes of all shards.
bool has_cycle(const LockRequest& start, bool includes_queue_order) {
  absl::flat_hash_set<const LockOwner*> blockers;
  std::vector<const LockRequest*> stack = {&start};
  while (!stack.empty() && !blockers.contains(start.owner)) {
    const LockRequest& request = *stack.back();
    stack.pop_back();
    const auto visit_request = [&](const LockRequest* other) {
      if (is_conflict(request, *other) && blockers.insert(other->owner).second &&
          other->owner->waiting_request != nullptr) {
        stack.push_back(other->owner->waiting_request);
      }
    };
    std::ranges::for_each(request.entry->granted, visit_request);
    if (includes_queue_order) {
      const auto& waiting = request.entry->waiting;
      std::for_each(waiting.begin(), std::ranges::find(waiting, &request), visit_request);
    }
  }
  return blockers.contains(start.owner);
}

}  // namespace

LockTable::LockTable(Duration deadlock_timeout)
    : deadlock_timeout_(deadlock_timeout), shards_(kShardCount) {}

LockTable::~LockTable() = default;

LockShard& LockTable::get_shard(std::string_view key) {
  return shards_[(compute_checksum(key) >> 56) % kShardCount];
}

bool LockTable::are_modes_conflicting(LockMode left, LockMode right) {
  return (get_conflict_mask({.mode = left}) & get_mode_bit({.mode = right})) != 0;
}

std::string_view LockTable::get_key(const LockRequest& request) { return request.entry->key; }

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
  LockShard& shard = get_shard(key);
  std::unique_lock guard(shard.mutex);
  LockEntry& entry = shard.find_or_add_entry(key);
  entry.is_row_lock = options.value_buffer != nullptr;
  bool is_blocked = false;
  bool is_upgrade = options.is_upgrade;
  // Callers remember their table locks, but not the shared row locks that they hold.
  if ((entry.granted_mask & get_conflict_mask(request)) != 0 || !entry.waiting.empty() ||
      entry.is_row_lock) {
    for (const LockRequest* holder : entry.granted) {
      if (holder->owner == request.owner && holder->mode == request.mode) {
        return AcquireResult{Outcome::kAlreadyHeld,
                             entry.copy_pending_version(options.value_buffer)};
      }
      is_upgrade |= holder->owner == request.owner;
    }
    // An upgrade precedes the waiters, which may be waiting for its owner.
    is_blocked = entry.is_blocked_by_holder(request) ||
                 (!is_upgrade &&
                  std::ranges::any_of(
                      entry.waiting, [&](auto* waiter) { return is_conflict(request, *waiter); }) &&
                  !entry.can_pass_waiters());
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
  entry.add_waiter(request, is_upgrade);
  guard.unlock();
  // The lock is contended, so others will queue behind this task until its transaction ends.
  runtime::Task::get_current().set_urgent(true);
  try {
    if (options.is_intermittent) {
      wait_intermittently(request, options.deadline);
    }
    if (!wait_for_grant(request, options)) {
      release_lock(request);
      return AcquireResult{Outcome::kUnavailable};
    }
  } catch (...) {
    release_lock(request);
    throw;
  }
  guard.lock();
  return AcquireResult{Outcome::kAcquiredAfterWait,
                       entry.copy_pending_version(options.value_buffer)};
}

// Returns false if `request` is obsolete.
bool LockTable::wait_for_grant(LockRequest& request, const AcquireOptions& options) {
  const auto is_granted = [&] { return request.is_granted.load(std::memory_order_acquire); };
  const auto needs_check = [&] {
    return options.is_obsolete != nullptr && request.needs_obsolescence_check;
  };
  request.needs_obsolescence_check = true;
  for (TimePoint search_time = make_deadline(deadlock_timeout_); !is_granted();) {
    if (needs_check()) {
      request.needs_obsolescence_check = false;
      if ((*options.is_obsolete)()) {
        return false;
      }
    } else if (!runtime::Task::get_current().wait_until(
                   [&] { return is_granted() || needs_check(); },
                   std::min(options.deadline, search_time))) {
      check_lock_deadline(options.deadline);
      resolve_deadlock(request);
      search_time = make_deadline(deadlock_timeout_);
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
      const std::lock_guard guard(entry.shard.mutex);
      if (request.is_granted) {
        return;
      }
      request.owner->waiting_request = should_queue ? &request : nullptr;
      if (should_queue) {
        entry.add_waiter(request, false);
      } else {
        std::erase(entry.waiting, &request);
      }
      entry.grant_waiters(wakeups);
    };
    update_queue(false);
    const absl::Cleanup queue_again = [&] { update_queue(true); };
    wait_for(100ms + static_cast<int>(random() % 200) * 1ms);
  }
}

void LockTable::resolve_deadlock(LockRequest& request) {
  // Thousands of sessions can queue for one row, and each search for a cycle stops all shards.
  if (is_blocked_by_running_holders(request)) {
    return;
  }
  std::vector<std::unique_lock<AdaptiveMutex>> guards;
  for (LockShard& shard : shards_) {
    guards.emplace_back(shard.mutex);
  }
  if (request.is_granted) {
    return;
  }
  // A request that waits only for earlier waiters breaks its cycle by passing them.
  LockEntry& entry = *request.entry;
  const bool is_grantable = !entry.is_blocked_by_holder(request);
  if (!has_cycle(request, is_grantable)) {
    return;
  }
  // Leaving the graph under the same mutexes ensures that a cycle aborts only one transaction.
  entry.remove_waiter(request);
  if (!is_grantable) {
    throw Error(sql_state::kDeadlockDetected, "deadlock detected");
  }
  entry.add_holder(request);
}

void LockTable::release_lock_early(LockRequest& request, const PendingVersion& version) {
  LockEntry& entry = *request.entry;
  WakeupList wakeups;
  const std::lock_guard guard(entry.shard.mutex);
  entry.pending_version = {version.lsn, version.value,
                           std::max(version.existence_lsn, entry.pending_version.existence_lsn)};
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
  const std::lock_guard guard(entry.shard.mutex);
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
    entry.shard.remove_entry(entry);
  } else {
    entry.grant_waiters(wakeups);
  }
}

void LockTable::recheck_waiters(std::string_view key) {
  LockShard& shard = get_shard(key);
  WakeupList wakeups;
  const std::lock_guard guard(shard.mutex);
  if (const auto found = shard.entries.find(key); found != shard.entries.end()) {
    for (LockRequest* waiter : found->second->waiting) {
      recheck_waiter(*waiter, wakeups);
    }
  }
}

Lsn LockTable::get_pending_lsn(std::string_view key) {
  LockShard& shard = get_shard(key);
  const std::lock_guard guard(shard.mutex);
  const auto found = shard.entries.find(key);
  return found != shard.entries.end() ? found->second->pending_version.lsn : kInvalidLsn;
}

bool LockTable::call_if_unused(std::string_view key, const std::function<bool()>& function) {
  LockShard& shard = get_shard(key);
  const std::lock_guard guard(shard.mutex);
  return !shard.entries.contains(key) && function();
}

}  // namespace walshift::transaction
