#pragma once

#include <functional>
#include <vector>

#include "common/mutex.h"
#include "storage/range_cache.h"
#include "storage/value_cache.h"

namespace walshift::storage {

// Describes what a store has read recently, as keys and ranges, and loads such a summary of another
// store into the caches (journal/warm-standbys.md). Thread-safe.
class HotSet {
 public:
  // One recipient's position. A pass lists what has been read since the previous pass, and is
  // finite under any load. The first one lists all that is cached.
  struct Cursor {
    enum class Phase { kValues, kPages, kScans };

    Phase phase = Phase::kValues;
    ValueCache::Cursor values;
    RangeCache::Cursor pages;
    uint64_t scan_index = 0;
    uint64_t scan_end_index = 0;
  };

  HotSet(const Store& store, ValueCache& value_cache, RangeCache& range_cache)
      : store_(store), value_cache_(value_cache), range_cache_(range_cache) {}

  // Records the start of a scan that the range cache does not serve. Never waits.
  void record_scan(const KeyRange& range, Direction direction);

  // Appends entries until `summary` has about `max_size` bytes. Returns true if that ends a pass.
  bool append_summary(Cursor& cursor, size_t max_size, std::string& summary);

  // Reads the entries of `summary`, and calls `on_entry_loaded` after each. Throws 08P01 if it is
  // malformed, and the errors of Store's reads.
  void load_summary(std::string_view summary, const std::function<void()>& on_entry_loaded);

 private:
  struct Scan {
    KeyRange range;
    Direction direction = Direction::kForward;
  };

  // Appends a few entries, so that no mutex is held for long. Returns true if that ends a pass.
  bool append_entries(Cursor& cursor, std::string& summary);
  void load_value(std::string_view key);
  void load_range(KeyRange range, Direction direction, size_t max_entry_count);

  const Store& store_;
  ValueCache& value_cache_;
  RangeCache& range_cache_;

  Mutex scan_mutex_;
  std::vector<Scan> scans_ GUARDED_BY(scan_mutex_);  // A ring buffer.
  uint64_t scan_count_ GUARDED_BY(scan_mutex_) = 0;
};

}  // namespace walshift::storage
