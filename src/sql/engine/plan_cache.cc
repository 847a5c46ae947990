#include "sql/engine/plan_cache.h"

#include <algorithm>

namespace walshift::sql {
namespace {

constexpr size_t kMaxTextsPerShard = 64;
constexpr size_t kMaxPlansPerText = 8;

auto find_by_types(std::vector<PlanCache::Entry>& plans, std::span<const Oid> parameter_oids) {
  return std::ranges::find_if(plans, [&](const PlanCache::Entry& plan) {
    return std::ranges::equal(plan->get_declared_oids(), parameter_oids);
  });
}

}  // namespace

PlanCache::TextPlans* PlanCache::Shard::find_text_unlocked(std::string_view text) {
  const auto entry = entries_by_text.find(text);
  if (entry == entries_by_text.end()) {
    return nullptr;
  }
  entries.splice(entries.begin(), entries, entry->second);
  return &entries.front();
}

PlanCache::Shard& PlanCache::get_shard(std::string_view text) {
  return shards_[std::hash<std::string_view>()(text) % shards_.size()];
}

PlanCache::Entry PlanCache::find_plan(std::string_view text, std::span<const Oid> parameter_oids) {
  Shard& shard = get_shard(text);
  const std::lock_guard lock(shard.mutex);
  TextPlans* entry = shard.find_text_unlocked(text);
  if (entry == nullptr) {
    return nullptr;
  }
  const auto plan = find_by_types(entry->plans, parameter_oids);
  return plan == entry->plans.end() ? nullptr : *plan;
}

PlanCache::Entry PlanCache::find_any_plan(std::string_view text) {
  Shard& shard = get_shard(text);
  const std::lock_guard lock(shard.mutex);
  const TextPlans* entry = shard.find_text_unlocked(text);
  return entry == nullptr ? nullptr : entry->plans.back();
}

void PlanCache::add_plan(Entry plan) {
  const Statement& statement = plan->get_statement();
  // The error positions of a statement with an offset are valid only for its original input.
  if (statement.text.empty() || statement.text.size() > kMaxTextSize || statement.offset != 0) {
    return;
  }
  Shard& shard = get_shard(statement.text);
  const std::lock_guard lock(shard.mutex);
  if (shard.find_text_unlocked(statement.text) == nullptr) {
    if (shard.entries.size() == kMaxTextsPerShard) {
      shard.entries_by_text.erase(shard.entries.back().text);
      shard.entries.pop_back();
    }
    shard.entries.push_front({statement.text});
    shard.entries_by_text.emplace(shard.entries.front().text, shard.entries.begin());
  }
  std::vector<Entry>& plans = shard.entries.front().plans;
  if (const auto old_plan = find_by_types(plans, plan->get_declared_oids());
      old_plan != plans.end()) {
    plans.erase(old_plan);
  } else if (plans.size() == kMaxPlansPerText) {
    plans.erase(plans.begin());
  }
  plans.push_back(std::move(plan));
}

}  // namespace walshift::sql
