#include "sql/engine/plan_cache.h"

#include <sched.h>

#include <algorithm>

namespace walshift::sql {
namespace {

constexpr size_t kMaxTextCount = 1024;
constexpr size_t kMaxPlansPerText = 256;
constexpr size_t kMaxReplicatedPlansPerText = 8;
constexpr size_t kMaxReplicatedTextCount = 256;

auto find_variant(std::vector<PlanCache::Entry>& plans, std::span<const Oid> parameter_oids,
                  const std::vector<std::string>& search_path) {
  return std::ranges::find_if(plans, [&](const PlanCache::Entry& plan) {
    return std::ranges::equal(plan->get_declared_oids(), parameter_oids) &&
           plan->get_search_path() == search_path;
  });
}

}  // namespace

PlanCache::TextPlans* PlanCache::find_text_unlocked(Shard& shard, std::string_view text) {
  const auto entry = shard.entries_by_text.find(text);
  if (entry == shard.entries_by_text.end()) {
    return nullptr;
  }
  shard.entries.splice(shard.entries.begin(), shard.entries, entry->second);
  entry->second->last_use = addition_count_.load(std::memory_order_relaxed);
  return &*entry->second;
}

PlanCache::Shard& PlanCache::get_shard(std::string_view text) {
  return shards_[std::hash<std::string_view>()(text) % shards_.size()];
}

PlanCache::Entry PlanCache::find_entry(std::string_view text, const auto& select_plan) {
  Replica& replica = replicas_[static_cast<size_t>(::sched_getcpu()) % replicas_.size()];
  const LockGuard replica_lock(replica.mutex);
  if (const auto found = replica.plans_by_text.find(absl::string_view(text.data(), text.size()));
      found != replica.plans_by_text.end()) {
    return select_plan(found->second);
  }
  Shard& shard = get_shard(text);
  const LockGuard lock(shard.mutex);
  TextPlans* entry = find_text_unlocked(shard, text);
  if (entry == nullptr) {
    return nullptr;
  }
  if (entry->plans.size() <= kMaxReplicatedPlansPerText &&
      replica.plans_by_text.size() < kMaxReplicatedTextCount) {
    std::vector<Entry> plans;
    for (const Entry& plan : entry->plans) {
      plans.emplace_back(std::make_shared<Entry>(plan), plan.get());
    }
    const absl::string_view key = plans.front()->get_statement().text;
    replica.plans_by_text.emplace(key, std::move(plans));
    replica.has_plans = true;
  }
  return select_plan(entry->plans);
}

void PlanCache::clear_replicas() {
  for (Replica& replica : replicas_) {
    if (replica.has_plans) {
      decltype(replica.plans_by_text) old_plans;  // Destroyed outside the mutex.
      const LockGuard lock(replica.mutex);
      old_plans.swap(replica.plans_by_text);
      replica.has_plans = false;
    }
  }
}

PlanCache::Entry PlanCache::find_plan(std::string_view text, std::span<const Oid> parameter_oids,
                                      const std::vector<std::string>& search_path) {
  return find_entry(text, [&](std::vector<Entry>& plans) {
    const auto plan = find_variant(plans, parameter_oids, search_path);
    return plan == plans.end() ? nullptr : *plan;
  });
}

PlanCache::Entry PlanCache::find_any_plan(std::string_view text) {
  return find_entry(text, [](const std::vector<Entry>& plans) { return plans.back(); });
}

void PlanCache::add_plan(Entry plan) {
  const Statement& statement = plan->get_statement();
  // The error positions of a statement with an offset are valid only for its original input.
  if (statement.text.empty() || statement.offset != 0 ||
      plan->get_memory_size() > get_capacity() / 2) {
    return;
  }
  ++addition_count_;
  insert_plan(std::move(plan));
  while (text_count_ > kMaxTextCount || memory_size_ > get_capacity()) {
    evict_oldest_text();
  }
  clear_replicas();
}

PlanCache::Entry PlanCache::insert_plan(Entry plan) {
  const std::string& text = plan->get_statement().text;
  Shard& shard = get_shard(text);
  const LockGuard lock(shard.mutex);
  if (find_text_unlocked(shard, text) == nullptr) {
    shard.entries.push_front({.text = text, .last_use = addition_count_});
    shard.entries_by_text.emplace(shard.entries.front().text, shard.entries.begin());
    ++text_count_;
  }
  std::vector<Entry>& plans = shard.entries.front().plans;
  auto position = find_variant(plans, plan->get_declared_oids(), plan->get_search_path());
  if (position == plans.end() && plans.size() == kMaxPlansPerText) {
    position = plans.begin();
  }
  Entry old_plan;
  if (position != plans.end()) {
    old_plan = std::move(*position);
    plans.erase(position);
    memory_size_ -= old_plan->get_memory_size();
  }
  memory_size_ += plans.emplace_back(std::move(plan))->get_memory_size();
  return old_plan;
}

std::vector<PlanCache::Entry> PlanCache::evict_oldest_text() {
  Shard& shard = *std::ranges::min_element(shards_, {}, [](Shard& candidate) {
    const LockGuard lock(candidate.mutex);
    return candidate.entries.empty() ? UINT64_MAX : candidate.entries.back().last_use;
  });
  const LockGuard lock(shard.mutex);
  if (shard.entries.empty()) {
    return {};
  }
  std::vector<Entry> plans = std::move(shard.entries.back().plans);
  shard.entries_by_text.erase(shard.entries.back().text);
  shard.entries.pop_back();
  --text_count_;
  for (const Entry& plan : plans) {
    memory_size_ -= plan->get_memory_size();
  }
  return plans;
}

}  // namespace walshift::sql
