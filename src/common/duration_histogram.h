#pragma once

#include <array>
#include <atomic>

#include "common/clock.h"

namespace walshift {

// Counts durations in fixed buckets. Thread-safe. Threads add to separate cache lines, whereas
// prometheus::Histogram takes one mutex for each observation.
class DurationHistogram {
 public:
  // Inclusive. One more bucket holds the longer durations.
  static constexpr auto kUpperBounds = std::to_array<Duration>(
      {250us, 500us, 1ms, 2ms, 5ms, 10ms, 20ms, 50ms, 100ms, 200ms, 500ms, 1s, 2s, 10s});

  struct Totals {
    std::array<uint64_t, kUpperBounds.size() + 1> bucket_counts{};
    double sum_seconds = 0;
  };

  // Returns the index of the bucket.
  size_t record_duration(Duration duration);
  Totals compute_totals() const;

 private:
  struct alignas(64) Shard {
    std::array<std::atomic<uint64_t>, kUpperBounds.size() + 1> bucket_counts{};
    // Nanoseconds would overflow within a year of 800 waiting sessions.
    std::atomic<uint64_t> sum_microseconds = 0;
  };

  std::array<Shard, 64> shards_;
};

}  // namespace walshift
