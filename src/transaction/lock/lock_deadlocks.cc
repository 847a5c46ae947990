// The deadlock detection of LockTable.

#include "transaction/lock/lock_entry.h"
#include "transaction/lock/lock_table.h"

namespace walshift::transaction {
namespace {

// Returns false if no holder for which `request` waits, directly or behind another request, is
// itself waiting. A holder that starts to wait later looks for a cycle itself.
bool may_be_in_cycle(const LockRequest& request) {
  const LockEntry& entry = *request.entry;
  runtime::WakeupList wakeups;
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

}  // namespace walshift::transaction
