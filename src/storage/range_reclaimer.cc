#include "storage/range_reclaimer.h"

#include <rocksdb/db.h>

#include "common/log.h"

namespace walshift::storage {

// A compaction also rewrites the files that the range shares with its neighbors.
constexpr uint64_t kMinReclaimedSize = uint64_t{16} << 20;
constexpr Duration kSnapshotPollInterval = 200ms;

void RangeReclaimer::add_range(const KeyRange& range, Sequence sequence) {
  const std::lock_guard guard(mutex_);
  erasures_.push_back({range, sequence});
  if (!std::exchange(is_worker_running_, true)) {
    worker_.emplace("reclaim", [this] {
      while (const std::optional<Erasure> erasure = take_erasure()) {
        reclaim_range(*erasure);
      }
    });
  }
}

std::optional<RangeReclaimer::Erasure> RangeReclaimer::take_erasure() {
  runtime::check_interrupts();
  const std::lock_guard guard(mutex_);
  if (erasures_.empty()) {
    is_worker_running_ = false;
    return std::nullopt;
  }
  Erasure erasure = std::move(erasures_.front());
  erasures_.pop_front();
  return erasure;
}

void RangeReclaimer::reclaim_range(const Erasure& erasure) {
  const rocksdb::Range bounds(erasure.range.begin, erasure.range.end);
  uint64_t size = 0;
  if (!database_.GetApproximateSizes(&bounds, 1, &size).ok() || size < kMinReclaimedSize) {
    return;
  }
  Sequence oldest_sequence = 0;  // Zero if there is no snapshot.
  while (database_.GetIntProperty(rocksdb::DB::Properties::kOldestSnapshotSequence,
                                  &oldest_sequence) &&
         oldest_sequence != 0 && oldest_sequence < erasure.sequence) {
    runtime::sleep_for(kSnapshotPollInterval);
  }
  // DeleteFilesInRange would be faster, but can remove a row and its tombstone and leave its patch.
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  options.canceled = &is_stopping_;
  const rocksdb::Status status = database_.CompactRange(options, &bounds.start, &bounds.limit);
  if (!status.ok() && !is_stopping_) {
    log_warning("cannot free {} bytes of erased rows: {}", size, status.ToString());
  }
}

}  // namespace walshift::storage
