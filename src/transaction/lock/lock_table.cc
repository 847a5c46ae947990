#include "transaction/lock/lock_table.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <bit>
#include <random>

#include "common/check.h"
#include "common/checksum.h"
#include "common/mutex.h"
#include "runtime/wait.h"
#include "transaction/keys.h"
#include "transaction/lock/escrow.h"
#include "transaction/lock/fast_path_locks.h"

namespace walshift::transaction {
namespace {

using runtime::WakeupList;

constexpr size_t kShardCount = 32;
constexpr size_t kModeCount = 8;
// The number of row locks that can extend the wait of an earlier request.
constexpr uint64_t kMaxPassCount = 100;
// A row's waits are sampled at this interval, after as many that all are.
constexpr uint64_t kWaitSampleInterval = 32;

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

// Returns false if the priority of `owner` is already as high.
bool raise_priority(LockOwner& owner, TimePoint priority_time) {
  TimePoint current = owner.priority_time;
  while (priority_time < current) {
    if (owner.priority_time.compare_exchange_weak(current, priority_time)) {
      return true;
    }
  }
  return false;
}

void begin_wait(const LockRequest& request, std::atomic<bool>* is_waiting) {
  LockOwner& owner = *request.owner;
  owner.waiting_request = &request;
  owner.waiting_task = runtime::Task::get_current().shared_from_this();
  owner.wait_start_time = get_monotonic_time();
  raise_priority(owner, owner.wait_start_time);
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

// The number of requests in each mode.
class ModeCounts {
 public:
  unsigned get_mask() const { return mask_; }

  uint32_t count_requests(unsigned mode_mask) const {
    uint32_t count = 0;
    for (mode_mask &= mask_; mode_mask != 0; mode_mask &= mode_mask - 1) {
      count += counts_[std::countr_zero(mode_mask)];
    }
    return count;
  }

  void add_request(const LockRequest& request) {
    ++counts_[get_mode_index(request)];
    mask_ |= get_mode_bit(request);
  }

  void remove_request(const LockRequest& request) {
    if (--counts_[get_mode_index(request)] == 0) {
      mask_ &= ~get_mode_bit(request);
    }
  }

 private:
  unsigned mask_ = 0;
  std::array<uint32_t, kModeCount> counts_{};
};

struct KeyHash {
  size_t operator()(std::string_view key) const { return compute_checksum(key); }
};

}  // namespace

struct alignas(64) LockShard {
  LockEntry& find_or_add_entry(std::string_view key) REQUIRES(mutex);
  void remove_entry(const LockEntry& entry) REQUIRES(mutex);

  AdaptiveMutex mutex;
  absl::flat_hash_map<std::string_view, std::unique_ptr<LockEntry>, KeyHash> entries
      GUARDED_BY(mutex);
  absl::flat_hash_set<const LockEntry*> awaited_entries GUARDED_BY(mutex);
  absl::flat_hash_map<Oid, LockWaitTotals> wait_totals GUARDED_BY(mutex);
  RowWaitStatistics row_waits GUARDED_BY(mutex);
};

// Exists while a request references it. Guarded by the mutex of its shard.
struct LockEntry {
  LockEntry(LockShard& shard, std::string_view key) : shard(shard), key(key) {}

  using Waiters = std::vector<LockRequest*>;

  // Hundreds of sessions can share a row, so finding an owner's locks must not visit each request.
  struct Holder {
    const LockOwner* owner;
    LockRequest* request;
  };

  bool is_blocked_by_holder(const LockRequest& request) const {
    return granted_modes.count_requests(get_conflict_mask(request)) > request.own_conflict_count;
  }

  bool is_blocked_only_internally(const LockRequest& request) const {
    return is_blocked_by_holder(request) && std::ranges::all_of(granted, [&](const Holder& holder) {
             return holder.request->is_internal || !is_conflict(request, *holder.request);
           });
  }

  // Returns whether a request that conflicts with no holder may pass `waiter`. That ends when only
  // much later requests block the waiter, which would otherwise starve.
  bool can_pass_waiter(const LockRequest& waiter) const {
    return is_row_lock && std::ranges::any_of(granted, [&](const Holder& holder) {
             return is_conflict(waiter, *holder.request) &&
                    holder.request->grant_number <= waiter.grant_number + kMaxPassCount;
           });
  }

  Waiters::iterator find_first_waiter(unsigned mode_mask) {
    return (waiting_modes.get_mask() & mode_mask) == 0
               ? waiting.end()
               : std::ranges::find_if(waiting, [&](auto* waiter) {
                   return (get_mode_bit(*waiter) & mode_mask) != 0;
                 });
  }

  // A request for a row follows those of at least its priority. An upgrade precedes the first
  // request that waits for its owner. It passes no other for that reason, or the key share of a
  // foreign key check would let a stream of writers starve those.
  Waiters::iterator find_position(const LockRequest& request, TimePoint priority_time) {
    const auto limit = find_first_waiter(request.blocked_by_owner_mask);
    return is_row_lock && priority_time != kNoDeadline
               ? std::ranges::upper_bound(waiting.begin(), limit, priority_time, {},
                                          &LockRequest::priority_time)
               : limit;
  }

  bool is_reservation(const LockRequest& request) const {
    return is_row_lock && request.mode == static_cast<LockMode>(RowLockMode::kReserve);
  }

  // These wait only for commits, which lock in key order, and so never for a client.
  bool is_commit_lock(const LockRequest& request) const {
    return is_row_lock && request.mode == static_cast<LockMode>(RowLockMode::kApply);
  }

  void add_holder(LockRequest& request) REQUIRES(shard.mutex) {
    if (is_reservation(request) && escrow == nullptr) {
      escrow = std::make_unique<Escrow>();
    }
    request.grant_number = ++grant_count;
    request.granted_index = static_cast<uint32_t>(granted.size());
    granted.push_back({request.owner, &request});
    granted_modes.add_request(request);
    if (const auto waiter = find_first_waiter(get_conflict_mask(request));
        waiter != waiting.end()) {
      request.owner->session_task->set_blocking_others(true);
      raise_priority(*request.owner, (*waiter)->priority_time);
    }
    request.is_granted.store(true, std::memory_order_release);
  }

  // A holder that is itself waiting wakes to requeue its request, which passes the priority on. So
  // no thread needs the mutexes of two shards. A commit of a reservation conflicts with one of
  // hundreds of holders, which is among the newest.
  void mark_blocking_holders(const LockRequest& request, WakeupList& wakeups) const {
    uint32_t remaining_count = granted_modes.count_requests(get_conflict_mask(request));
    for (auto holder = granted.rbegin(); remaining_count > 0; ++holder) {
      if (is_conflict(request, *holder->request)) {
        LockOwner& owner = *holder->request->owner;
        owner.session_task->set_blocking_others(true);
        if (!is_commit_lock(request)) {
          owner.session_task->set_urgent(true);
        }
        if (raise_priority(owner, request.priority_time) && owner.waiting_request != nullptr) {
          wakeups.add_task(owner.session_task);
        }
      }
      remaining_count -= (get_conflict_mask(request) & get_mode_bit(*holder->request)) != 0 ? 1 : 0;
    }
  }

  void remove_holder(LockRequest& request) REQUIRES(shard.mutex) {
    granted.back().request->granted_index = request.granted_index;
    granted[request.granted_index] = granted.back();
    granted.pop_back();
    granted_modes.remove_request(request);
    if (is_reservation(request) && (granted_modes.get_mask() & get_mode_bit(request)) == 0) {
      escrow = nullptr;
    }
    request.is_granted.store(false, std::memory_order_relaxed);
  }

  void add_waiter(LockRequest& request, WakeupList& wakeups) REQUIRES(shard.mutex);
  Waiters::iterator dequeue_waiter(Waiters::iterator position) REQUIRES(shard.mutex);

  void remove_waiter(LockRequest& request) REQUIRES(shard.mutex) {
    dequeue_waiter(std::ranges::find(waiting, &request));
    end_wait(*request.owner);
  }

  void recheck_waiters_after_write(WakeupList& wakeups) REQUIRES(shard.mutex) {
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

  // Grants each request that is blocked by no holder, and may pass the first waiter with which it
  // conflicts. It stops when all remaining modes are blocked, because nearly every session can be
  // waiting for one row.
  void grant_waiters(WakeupList& wakeups) REQUIRES(shard.mutex) {
    unsigned blocked_mask = 0;
    unsigned passing_mask = 0;
    for (auto next = waiting.begin();
         next != waiting.end() && (waiting_modes.get_mask() & ~blocked_mask) != 0;) {
      LockRequest& request = **next;
      if ((blocked_mask & get_mode_bit(request)) != 0 || is_blocked_by_holder(request)) {
        ++next;
        blocked_mask |= get_mode_bit(request);
        if (const unsigned undecided_mask = get_conflict_mask(request) & waiting_modes.get_mask() &
                                            ~(blocked_mask | passing_mask)) {
          (can_pass_waiter(request) ? passing_mask : blocked_mask) |= undecided_mask;
        }
      } else {
        blocked_mask |= get_conflict_mask(request);
        next = dequeue_waiter(next);
        wakeups.add_task(end_wait(*request.owner));
        add_holder(request);
      }
    }
  }

  PendingVersion copy_pending_version(std::string* buffer) const {
    if (buffer == nullptr) {
      return {};
    }
    PendingVersion copy = pending_version;
    if (copy.value) {
      copy.value = buffer->assign(*copy.value);
    }
    return copy;
  }

  LockShard& shard;
  const std::string key;
  bool is_row_lock = false;
  uint32_t reference_count = 0;
  uint64_t grant_count = 0;
  Oid object_oid = kInvalidOid;
  ModeCounts granted_modes;
  ModeCounts waiting_modes;
  absl::InlinedVector<Holder, 1> granted;
  Waiters waiting;
  std::unique_ptr<Escrow> escrow;           // Exists while a reservation is granted.
  bool may_have_rechecked_waiters = false;  // Saves each commit a pass over a long queue.
  PendingVersion pending_version;
  const LockRequest* pending_writer = nullptr;
};

LockEntry& LockShard::find_or_add_entry(std::string_view key) {
  if (const auto found = entries.find(key); found != entries.end()) {
    return *found->second;
  }
  auto entry = std::make_unique<LockEntry>(*this, key);
  const std::string_view stored_key = entry->key;
  return *entries.emplace(stored_key, std::move(entry)).first->second;
}

void LockShard::remove_entry(const LockEntry& entry) {
  constexpr size_t kMaxIdleCapacity = 4096;
  entries.erase(entries.find(entry.key));
  if (entries.capacity() > kMaxIdleCapacity && entries.size() < entries.capacity() / 64) {
    entries.rehash(0);
  }
}

void LockEntry::add_waiter(LockRequest& request, WakeupList& wakeups) {
  if (waiting.empty()) {
    shard.awaited_entries.insert(this);
  }
  request.priority_time = request.owner->priority_time;
  const auto position = find_position(request, request.priority_time);
  if (position != waiting.end()) {
    raise_priority(*request.owner, (*position)->priority_time);
    request.priority_time = std::min(request.priority_time, (*position)->priority_time);
  }
  mark_blocking_holders(request, wakeups);
  may_have_rechecked_waiters |= request.is_rechecked_after_write;
  waiting_modes.add_request(request);
  waiting.insert(position, &request);
}

LockEntry::Waiters::iterator LockEntry::dequeue_waiter(Waiters::iterator position) {
  if (waiting.size() == 1) {
    shard.awaited_entries.erase(this);
  }
  waiting_modes.remove_request(**position);
  return waiting.erase(position);
}

namespace {

// Returns false if no holder for which `request` waits, directly or behind another request, is
// itself waiting. A holder that starts to wait later looks for a cycle itself.
bool may_be_in_cycle(const LockRequest& request) {
  const LockEntry& entry = *request.entry;
  WakeupList wakeups;
  const LockGuard guard(entry.shard.mutex);
  // A session's advisory lock outlasts its transactions.
  entry.mark_blocking_holders(request, wakeups);
  const bool is_blocked_by_holder = entry.is_blocked_by_holder(request);
  const size_t waiting_count =
      std::ranges::count_if(entry.granted, [&](const LockEntry::Holder& holder) {
        return holder.owner->waiting_request != nullptr &&
               (!is_blocked_by_holder || is_conflict(request, *holder.request));
      });
  // These wait only for commits, which lock in key order.
  const unsigned apply_mask =
      entry.is_row_lock ? get_mode_bit({.mode = static_cast<LockMode>(RowLockMode::kApply)}) : 0;
  return waiting_count > entry.waiting_modes.count_requests(apply_mask);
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
    std::ranges::for_each(request.entry->granted, visit_request, &LockEntry::Holder::request);
    if (includes_queue_order) {
      const auto& waiting = request.entry->waiting;
      std::for_each(waiting.begin(), std::ranges::find(waiting, &request), visit_request);
    }
  }
  return blockers.contains(start.owner);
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

LockShard& LockTable::get_shard(std::string_view key) {
  return shards_[(compute_checksum(key) >> 56) % kShardCount];
}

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
  LockShard& shard = get_shard(key);
  WakeupList wakeups;
  UniqueLock guard(shard.mutex);
  LockEntry& entry = shard.find_or_add_entry(key);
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

void LockTable::resolve_deadlock(LockRequest& request) {
  // Thousands of sessions can queue for one row, and each search for a cycle stops all shards.
  if (!may_be_in_cycle(request)) {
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
  assume_held(entry.shard.mutex);  // By `guards`, which the analysis cannot follow.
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
    entry.shard.remove_entry(entry);
  } else {
    entry.grant_waiters(wakeups);
  }
}

void LockTable::recheck_waiters(std::string_view key) {
  LockShard& shard = get_shard(key);
  WakeupList wakeups;
  const LockGuard guard(shard.mutex);
  if (const auto found = shard.entries.find(key); found != shard.entries.end()) {
    for (LockRequest* waiter : found->second->waiting) {
      recheck_waiter(*waiter, wakeups);
    }
  }
}

Lsn LockTable::get_pending_lsn(std::string_view key) {
  LockShard& shard = get_shard(key);
  const LockGuard guard(shard.mutex);
  const auto found = shard.entries.find(key);
  return found != shard.entries.end() ? found->second->pending_version.lsn : kInvalidLsn;
}

bool LockTable::call_if_unused(std::string_view key, const std::function<bool()>& function) {
  LockShard& shard = get_shard(key);
  const LockGuard guard(shard.mutex);
  return !shard.entries.contains(key) && function();
}

std::vector<std::string> LockTable::list_used_keys(std::string_view begin, std::string_view end) {
  std::vector<std::string> keys;
  for (LockShard& shard : shards_) {
    runtime::yield_if_due();
    const LockGuard guard(shard.mutex);
    for (const auto& [key, entry] : shard.entries) {
      if (key >= begin && key < end) {
        keys.emplace_back(key);
      }
    }
  }
  return keys;
}

std::vector<LockStatus> LockTable::list_locks() {
  fast_path_->transfer_locks();
  std::vector<LockStatus> locks;
  for (LockShard& shard : shards_) {
    runtime::yield_if_due();
    const LockGuard guard(shard.mutex);
    for (const auto& [key, entry] : shard.entries) {
      if (entry->is_row_lock && entry->waiting.empty() && entry->escrow == nullptr) {
        continue;
      }
      for (const auto& [owner, request] : entry->granted) {
        locks.push_back(
            {entry->key, entry->object_oid, request->mode, entry->is_row_lock, owner->process_id});
      }
      for (const LockRequest* request : entry->waiting) {
        locks.push_back({entry->key, entry->object_oid, request->mode, entry->is_row_lock,
                         request->owner->process_id, request->owner->wait_start_time});
      }
    }
  }
  return locks;
}

std::vector<int32_t> LockTable::list_blocking_processes(int32_t process_id) {
  std::vector<int32_t> blockers;
  for (LockShard& shard : shards_) {
    const LockGuard guard(shard.mutex);
    for (const LockEntry* entry : shard.awaited_entries) {
      const auto waiter = std::ranges::find_if(entry->waiting, [&](const LockRequest* request) {
        return request->owner->process_id == process_id;
      });
      if (waiter == entry->waiting.end()) {
        continue;
      }
      const auto add_if_conflict = [&](const LockRequest* other) {
        if (is_conflict(**waiter, *other)) {
          blockers.push_back(other->owner->process_id);
        }
      };
      std::ranges::for_each(entry->granted, add_if_conflict, &LockEntry::Holder::request);
      std::for_each(entry->waiting.begin(), waiter, add_if_conflict);
    }
  }
  std::ranges::sort(blockers);
  blockers.erase(std::unique(blockers.begin(), blockers.end()), blockers.end());
  return blockers;
}

bool LockTable::is_blocking(int32_t process_id) {
  for (LockShard& shard : shards_) {
    const LockGuard guard(shard.mutex);
    for (const LockEntry* entry : shard.awaited_entries) {
      for (const LockEntry::Holder& holder : entry->granted) {
        if (holder.request->owner->process_id == process_id &&
            std::ranges::any_of(entry->waiting, [&](const LockRequest* waiter) {
              return is_conflict(*waiter, *holder.request);
            })) {
          return true;
        }
      }
    }
  }
  return false;
}

std::map<Oid, LockWaitTotals> LockTable::collect_wait_totals(
    const std::function<bool(Oid)>& should_keep) {
  std::map<Oid, LockWaitTotals> sums;
  for (LockShard& shard : shards_) {
    const LockGuard guard(shard.mutex);
    absl::erase_if(shard.wait_totals, [&](const auto& item) { return !should_keep(item.first); });
    for (const auto& [oid, totals] : shard.wait_totals) {
      sums[oid].count += totals.count;
      sums[oid].duration += totals.duration;
    }
  }
  return sums;
}

std::vector<AwaitedRow> LockTable::list_awaited_rows() {
  std::vector<AwaitedRow> rows;
  for (LockShard& shard : shards_) {
    const auto first_index = std::ssize(rows);
    const LockGuard guard(shard.mutex);
    std::ranges::copy(shard.row_waits.get_rows(), std::back_inserter(rows));
    for (const LockEntry* entry : shard.awaited_entries) {
      if (entry->is_row_lock) {
        const auto row =
            std::ranges::find(rows.begin() + first_index, rows.end(), entry->key, &AwaitedRow::key);
        (row != rows.end() ? *row : rows.emplace_back(AwaitedRow{entry->key, entry->object_oid}))
            .waiter_count = entry->waiting.size();
      }
    }
  }
  return rows;
}

void LockTable::set_reservable_columns(const LockRequest& request,
                                       std::vector<size_t> column_indexes) {
  if (request.entry == nullptr) {
    return;  // The lock has been spilled.
  }
  LockShard& shard = request.entry->shard;
  const LockGuard guard(shard.mutex);
  shard.row_waits.set_reservable_columns(request.entry->key, std::move(column_indexes));
}

}  // namespace walshift::transaction
