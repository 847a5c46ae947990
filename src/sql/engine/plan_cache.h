#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <list>
#include <memory>
#include <unordered_map>

#include "common/adaptive_mutex.h"
#include "common/cache_line.h"
#include "common/memory_budget.h"
#include "common/mutex.h"
#include "sql/engine/statement_plan.h"

namespace walshift::sql {

// The most recently used plans of all sessions, by statement text, declared parameter types and
// search path. Thread-safe.
class PlanCache {
 public:
  using Entry = std::shared_ptr<const StatementPlan>;

  // Returns the limit on the plans' total size.
  static size_t get_capacity() { return get_memory_budget() / 16; }

  // Both return nullptr on a miss. The plan may be for another catalog.
  Entry find_plan(std::string_view text, std::span<const Oid> parameter_oids,
                  const std::vector<std::string>& search_path);
  Entry find_any_plan(std::string_view text);

  // Replaces the plan with the same key. Ignores a plan without text, or above half the capacity.
  void add_plan(Entry plan);

 private:
  // Drivers choose parameter types by value, and the default search path has the role's name, so
  // one text can have several plans.
  struct TextPlans {
    std::string text;
    std::vector<Entry> plans;  // Oldest first.
    uint64_t last_use = 0;     // The value of addition_count_ at that time.
  };

  struct Shard {
    Mutex mutex;
    std::list<TextPlans> entries GUARDED_BY(mutex);  // Most recently used first.
    std::unordered_map<std::string_view, std::list<TextPlans>::iterator> entries_by_text
        GUARDED_BY(mutex);
  };

  // What one core has found since the last addition. Its pointers have their own reference counts,
  // so a repeated lookup writes no memory that other cores use.
  struct alignas(kCacheLineSize) Replica {
    AdaptiveMutex mutex;
    std::atomic<bool> has_plans = false;
    absl::flat_hash_map<absl::string_view, std::vector<Entry>> plans_by_text GUARDED_BY(mutex);
  };

  // Returns what `select_plan` returns for the plans of `text`, or nullptr if there are none.
  Entry find_entry(std::string_view text, const auto& select_plan);
  void clear_replicas();

  Shard& get_shard(std::string_view text);
  // Marks the result as most recently used.
  TextPlans* find_text_unlocked(Shard& shard, std::string_view text) REQUIRES(shard.mutex);
  // Both return what they have removed, so that it is destroyed outside the mutex.
  Entry insert_plan(Entry plan);
  std::vector<Entry> evict_oldest_text();

  std::array<Shard, 16> shards_;
  std::array<Replica, 64> replicas_;
  std::atomic<uint64_t> addition_count_ = 0;
  std::atomic<size_t> text_count_ = 0;
  std::atomic<size_t> memory_size_ = 0;
};

}  // namespace walshift::sql
