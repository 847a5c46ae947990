// What LockTable reports to the system views.

#include "transaction/lock/fast_path_locks.h"
#include "transaction/lock/lock_entry.h"
#include "transaction/lock/lock_table.h"

namespace walshift::transaction {

std::vector<LockStatus> LockTable::list_locks() {
  fast_path_->transfer_locks();
  std::vector<LockStatus> locks;
  for (LockShard& shard : shards_) {
    runtime::yield_if_due();
    const LockGuard guard(shard.mutex);
    for (const LockEntry* entry : shard.entries.list_entries()) {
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
