#include "common/duration_histogram.h"

#include <algorithm>

#include "common/thread_index.h"

namespace walshift {

size_t DurationHistogram::record_duration(Duration duration) {
  Shard& shard = shards_[get_thread_index() % shards_.size()];
  const auto bucket_index = std::ranges::lower_bound(kUpperBounds, duration) - kUpperBounds.begin();
  shard.bucket_counts[bucket_index].fetch_add(1, std::memory_order_relaxed);
  shard.sum_microseconds.fetch_add(duration / 1us, std::memory_order_relaxed);
  return bucket_index;
}

DurationHistogram::Totals DurationHistogram::compute_totals() const {
  Totals totals;
  for (const Shard& shard : shards_) {
    for (size_t index = 0; index < totals.bucket_counts.size(); ++index) {
      totals.bucket_counts[index] += shard.bucket_counts[index];
    }
    totals.sum_seconds += static_cast<double>(shard.sum_microseconds) / 1e6;
  }
  return totals;
}

}  // namespace walshift
