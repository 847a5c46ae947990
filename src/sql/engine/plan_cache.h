#pragma once

#include <array>
#include <list>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "sql/engine/statement_plan.h"

namespace walshift::sql {

// The most recently used plans of all sessions, by statement text and declared parameter types.
// Empty and long texts are not cached. Thread-safe.
class PlanCache {
 public:
  using Entry = std::shared_ptr<const StatementPlan>;

  static constexpr size_t kMaxTextSize = 4096;

  // Both return nullptr on a miss. The plan may be for another catalog or search path.
  Entry find_plan(std::string_view text, std::span<const Oid> parameter_oids);
  Entry find_any_plan(std::string_view text);

  // Replaces the plan with the same text and declared types.
  void add_plan(Entry plan);

 private:
  // Drivers choose parameter types by value, so one text can have several plans.
  struct TextPlans {
    std::string text;
    std::vector<Entry> plans;
  };

  struct Shard {
    // Marks the result as most recently used.
    TextPlans* find_text_unlocked(std::string_view text);

    std::mutex mutex;
    std::list<TextPlans> entries;  // Most recently used first.
    std::unordered_map<std::string_view, std::list<TextPlans>::iterator> entries_by_text;
  };

  Shard& get_shard(std::string_view text);

  std::array<Shard, 16> shards_;
};

}  // namespace walshift::sql
