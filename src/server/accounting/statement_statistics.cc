#include "server/accounting/statement_statistics.h"

#include <algorithm>

#include "common/thread_index.h"
#include "sql/parser/query_normalization.h"

namespace walshift::server {
namespace {

constexpr size_t kMaxShardEntryCount = 400;
constexpr size_t kEvictedEntryCount = StatementStatistics::kMaxEntryCount / 20;
constexpr double kUsageFactorPerEviction = 0.99;

}  // namespace

void StatementStatistics::Counters::add_counters(const Counters& other) {
  call_count += other.call_count;
  row_count += other.row_count;
  total_time += other.total_time;
  squared_time_sum += other.squared_time_sum;
  min_time = std::min(min_time, other.min_time);
  max_time = std::max(max_time, other.max_time);
}

void StatementStatistics::record_execution(const Key& key, std::string_view text,
                                           const Execution& execution) {
  const auto time = static_cast<double>(execution.microseconds);
  Counters counters{0, execution.row_count, time, time * time};
  if (!execution.is_resumed) {
    counters.call_count = 1;
    counters.min_time = counters.max_time = execution.microseconds;
  }
  Shard& shard = shards_[get_thread_index() % shards_.size()];
  {
    const LockGuard lock(shard.mutex);
    if (const auto match = shard.counters.find(key); match != shard.counters.end()) [[likely]] {
      return match->second.add_counters(counters);
    }
  }
  if (!try_add_to_entry(key, nullptr, counters, shard) && !execution.is_resumed) {
    try_add_to_entry(key, std::make_shared<std::string>(sql::normalize_query(text, kMaxTextSize)),
                     counters, shard);
  }
}

bool StatementStatistics::try_add_to_entry(const Key& key, std::shared_ptr<const std::string> text,
                                           const Counters& counters, Shard& shard) {
  const LockGuard lock(mutex_);
  if (!entries_.contains(key)) {
    if (text == nullptr) {
      return false;
    }
    if (entries_.size() == kMaxEntryCount) {
      evict_entries();
    }
    const WallTime now = get_wall_time();
    entries_[key] = {.text = std::move(text), .start_time = now, .extremes_start_time = now};
  }
  const LockGuard shard_lock(shard.mutex);
  if (shard.counters.size() == kMaxShardEntryCount) {
    drain_shard(shard);
  }
  shard.counters[key].add_counters(counters);
  return true;
}

void StatementStatistics::drain_shard(Shard& shard) {
  for (const auto& [key, counters] : shard.counters) {
    Entry& entry = entries_.at(key);
    entry.counters.add_counters(counters);
    entry.usage += static_cast<double>(counters.call_count);
  }
  shard.counters.clear();
}

void StatementStatistics::drain_shards() {
  for (Shard& shard : shards_) {
    const LockGuard lock(shard.mutex);
    drain_shard(shard);
  }
}

void StatementStatistics::evict_entries() {
  drain_shards();
  std::vector<std::pair<double, Key>> usages;
  usages.reserve(entries_.size());
  for (auto& [key, entry] : entries_) {
    usages.emplace_back(entry.usage *= kUsageFactorPerEviction, key);
  }
  std::ranges::nth_element(usages, usages.begin() + kEvictedEntryCount);
  for (const auto& [usage, key] : std::span(usages).first(kEvictedEntryCount)) {
    entries_.erase(key);
  }
  ++summary_.eviction_count;
}

auto StatementStatistics::list_entries() -> std::vector<std::pair<Key, Entry>> {
  const LockGuard lock(mutex_);
  drain_shards();
  return {entries_.begin(), entries_.end()};
}

StatementStatistics::Summary StatementStatistics::get_summary() const {
  const LockGuard lock(mutex_);
  return summary_;
}

WallTime StatementStatistics::reset_entries(const Key& filter, bool resets_only_extremes) {
  const LockGuard lock(mutex_);
  drain_shards();
  const WallTime now = get_wall_time();
  const auto is_selected = [&](const auto& item) {
    return (filter.first == 0 || filter.first == item.first.first) &&
           (filter.second == 0 || filter.second == item.first.second);
  };
  if (resets_only_extremes) {
    for (auto& item : entries_) {
      if (is_selected(item)) {
        item.second.counters.min_time = Counters().min_time;
        item.second.counters.max_time = 0;
        item.second.extremes_start_time = now;
      }
    }
  } else {
    absl::erase_if(entries_, is_selected);
    summary_ = filter == Key() ? Summary{.reset_time = now} : summary_;
  }
  return now;
}

}  // namespace walshift::server
