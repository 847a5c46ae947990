#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <string>
#include <vector>

#include "common/adaptive_mutex.h"
#include "common/cache_line.h"
#include "common/clock.h"
#include "common/identifiers.h"
#include "common/mutex.h"

namespace walshift::server {

// The entries of pg_stat_statements. Threads count in separate shards, so that the executions of
// one statement write no shared cache line. Thread-safe.
class StatementStatistics {
 public:
  static constexpr size_t kMaxEntryCount = 5000;
  static constexpr size_t kMaxTextSize = 2048;

  using Key = std::pair<Oid, int64_t>;  // The role and the query ID.

  struct Execution {
    int64_t microseconds;
    uint64_t row_count;
    bool is_resumed;  // It continues a portal, whose call is already counted.
  };

  // Times are in microseconds.
  struct Counters {
    void add_counters(const Counters& other);

    uint64_t call_count = 0;
    uint64_t row_count = 0;
    double total_time = 0;
    double squared_time_sum = 0;
    int64_t min_time = INT64_MAX;  // Above max_time until the first call.
    int64_t max_time = 0;
  };

  struct Entry {
    std::shared_ptr<const std::string> text;
    Counters counters;
    WallTime start_time = 0;
    WallTime extremes_start_time = 0;
    double usage = 0;  // The calls, of which older ones count less.
  };

  struct Summary {
    uint64_t eviction_count = 0;
    WallTime reset_time = get_wall_time();
  };

  // Normalizes `text` if `key` is new, which can yield.
  void record_execution(const Key& key, std::string_view text, const Execution& execution);

  std::vector<std::pair<Key, Entry>> list_entries();
  Summary get_summary() const;

  // A part of `filter` that is 0 matches all entries. Returns the time of the reset.
  WallTime reset_entries(const Key& filter, bool resets_only_extremes);

 private:
  // Has what is not yet added to entries_, for a subset of its keys.
  struct alignas(kCacheLineSize) Shard {
    AdaptiveMutex mutex;
    absl::flat_hash_map<Key, Counters> counters GUARDED_BY(mutex);
  };

  // Returns false if `key` has no entry and `text` is null.
  bool try_add_to_entry(const Key& key, std::shared_ptr<const std::string> text,
                        const Counters& counters, Shard& shard);
  void drain_shard(Shard& shard) REQUIRES(mutex_, shard.mutex);
  void drain_shards() REQUIRES(mutex_);
  void evict_entries() REQUIRES(mutex_);

  mutable Mutex mutex_;  // Precedes the mutex of a shard.
  absl::flat_hash_map<Key, Entry> entries_ GUARDED_BY(mutex_);
  Summary summary_ GUARDED_BY(mutex_);
  std::array<Shard, 32> shards_;
};

}  // namespace walshift::server
