#pragma once

#include <array>
#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "common/memory_budget.h"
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
    std::mutex mutex;
    std::list<TextPlans> entries;  // Most recently used first.
    std::unordered_map<std::string_view, std::list<TextPlans>::iterator> entries_by_text;
  };

  Shard& get_shard(std::string_view text);
  // Marks the result as most recently used.
  TextPlans* find_text_unlocked(Shard& shard, std::string_view text);
  // Both return what they have removed, so that it is destroyed outside the mutex.
  Entry insert_plan(Entry plan);
  std::vector<Entry> evict_oldest_text();

  std::array<Shard, 16> shards_;
  alignas(64) std::atomic<uint64_t> addition_count_ = 0;
  std::atomic<size_t> text_count_ = 0;
  std::atomic<size_t> memory_size_ = 0;
};

}  // namespace walshift::sql
