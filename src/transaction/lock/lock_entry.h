// The holders and the queue of one key. Only for the sources of LockTable.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <bit>

#include "runtime/wait.h"
#include "transaction/lock/entry_table.h"
#include "transaction/lock/escrow.h"
#include "transaction/lock/lock_request.h"
#include "transaction/lock/pending_version.h"
#include "transaction/lock/row_wait_statistics.h"

namespace walshift::transaction {

inline constexpr size_t kModeCount = 8;
// The number of row locks that can extend the wait of an earlier request.
inline constexpr uint64_t kMaxPassCount = 100;

// Bit j of element i is set if the modes with the indexes i and j conflict.
inline constexpr std::array<uint8_t, kModeCount> kConflictMasks = {
    0b10000000, 0b11000000, 0b11110000, 0b11111000, 0b11101100, 0b11111100, 0b11111110, 0b11111111};

inline size_t get_mode_index(const LockRequest& request) {
  return static_cast<size_t>(request.mode) - 1;
}
inline unsigned get_mode_bit(const LockRequest& request) { return 1U << get_mode_index(request); }
inline unsigned get_conflict_mask(const LockRequest& request) {
  return kConflictMasks[get_mode_index(request)];
}

inline bool is_conflict(const LockRequest& left, const LockRequest& right) {
  return left.owner != right.owner && (get_conflict_mask(left) & get_mode_bit(right)) != 0;
}

// Returns false if the priority of `owner` is already as high.
inline bool raise_priority(LockOwner& owner, TimePoint priority_time) {
  TimePoint current = owner.priority_time;
  while (priority_time < current) {
    if (owner.priority_time.compare_exchange_weak(current, priority_time)) {
      return true;
    }
  }
  return false;
}

inline void begin_wait(const LockRequest& request, std::atomic<bool>* is_waiting) {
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
inline std::shared_ptr<runtime::Task> end_wait(LockOwner& owner) {
  if (owner.is_waiting != nullptr) {
    owner.is_waiting->store(false, std::memory_order_relaxed);
  }
  owner.waiting_request = nullptr;
  return std::move(owner.waiting_task);
}

inline void recheck_waiter(LockRequest& waiter, runtime::WakeupList& wakeups) {
  waiter.needs_obsolescence_check = true;
  wakeups.add_task(waiter.owner->waiting_task);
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

class alignas(kCacheLineSize) LockShard {
 public:
  AdaptiveMutex mutex;
  EntryTable<LockEntry> entries GUARDED_BY(mutex);
  absl::flat_hash_set<const LockEntry*> awaited_entries GUARDED_BY(mutex);
  absl::flat_hash_map<Oid, LockWaitTotals> wait_totals GUARDED_BY(mutex);
  RowWaitStatistics row_waits GUARDED_BY(mutex);
};

// Exists while a request references it. Guarded by the mutex of its shard.
struct LockEntry {
  LockEntry(LockShard& shard, std::string_view key, uint64_t hash)
      : shard(shard), hash(hash), key(key) {}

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
  void mark_blocking_holders(const LockRequest& request, runtime::WakeupList& wakeups) const {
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

  void add_waiter(LockRequest& request, runtime::WakeupList& wakeups) REQUIRES(shard.mutex);
  Waiters::iterator dequeue_waiter(Waiters::iterator position) REQUIRES(shard.mutex);

  void remove_waiter(LockRequest& request) REQUIRES(shard.mutex) {
    dequeue_waiter(std::ranges::find(waiting, &request));
    end_wait(*request.owner);
  }

  void recheck_waiters_after_write(runtime::WakeupList& wakeups) REQUIRES(shard.mutex) {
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
  void grant_waiters(runtime::WakeupList& wakeups) REQUIRES(shard.mutex) {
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
  // For EntryTable.
  LockEntry* next_entry = nullptr;
  LockEntry** link = nullptr;
  const uint64_t hash;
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

inline void LockEntry::add_waiter(LockRequest& request, runtime::WakeupList& wakeups) {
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

inline LockEntry::Waiters::iterator LockEntry::dequeue_waiter(Waiters::iterator position) {
  if (waiting.size() == 1) {
    shard.awaited_entries.erase(this);
  }
  waiting_modes.remove_request(**position);
  return waiting.erase(position);
}

}  // namespace walshift::transaction
