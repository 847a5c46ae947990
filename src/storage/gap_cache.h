#pragma once

#include <absl/container/btree_map.h>

#include "common/clock.h"
#include "common/mutex.h"
#include "storage/batch.h"

namespace walshift::storage {

// Gaps are key ranges without a live key, in which RocksDB would step over many tombstones, as at
// the head of a queue. Scans skip them (journal/tombstones.md). Thread-safe, with one writer.
//
// The first scan that reports a gap only has it watched, because its snapshot may be outdated. From
// then on, each inserted key cuts the gap in two. A report from a later snapshot verifies it.
class GapCache {
 public:
  struct Lookup {
    KeyRange range;
    // A cut may have left few tombstones, which the caller counts for record_probe.
    bool needs_probe = false;
  };

  // Returns the first run of gaps in `direction` that lies in `range` and is empty in the state
  // `sequence`.
  std::optional<Lookup> find_gap(const KeyRange& range, Direction direction, Sequence sequence);

  // `range` must be empty in the state `sequence`.
  void record_gap(const KeyRange& range, Sequence sequence);

  // `range` is from a Lookup.
  void record_probe(const KeyRange& range, bool is_worth_skipping);

  // Call before the store reaches `sequence` by writing `mutations`, which are sorted by key.
  void begin_write(std::span<const Mutation> mutations, Sequence sequence);

  // Follows begin_write. `ranges` may have gained keys without a mutation.
  void erase_gaps(std::span<const KeyRange> ranges);

 private:
  struct Gap {
    std::string begin;
    Sequence sequence;         // No later state has inserted a key.
    bool is_verified = false;  // The state `sequence` has no key either.
    uint8_t cut_count = 0;     // Since the last probe.
    // When its oldest and its newest part were recorded.
    TimePoint first_time;
    TimePoint last_time = first_time;
    uint64_t last_use_number = 0;  // A value of use_count_.
  };
  using GapMap = absl::btree_map<std::string, Gap, std::less<>>;  // Disjoint, by their ends.

  GapMap::iterator insert_gap(std::string end, Gap gap) REQUIRES(mutex_);
  Gap take_gap(GapMap::iterator position) REQUIRES(mutex_);
  void cut_gap(GapMap::iterator position, std::string_view key) REQUIRES(mutex_);
  void merge_gaps(const KeyRange& range, TimePoint now) REQUIRES(mutex_);
  void evict_gaps() REQUIRES(mutex_);

  std::atomic<bool> has_recorded_gap_ = false;
  Mutex mutex_;
  GapMap gaps_ GUARDED_BY(mutex_);
  size_t size_bytes_ GUARDED_BY(mutex_) = 0;
  uint64_t use_count_ GUARDED_BY(mutex_) = 0;
  Sequence write_sequence_ GUARDED_BY(mutex_) = 0;  // Of the last begin_write.
};

}  // namespace walshift::storage
