#include "storage/range_reclaimer.h"

#include <rocksdb/db.h>

#include "common/bytes.h"
#include "common/log.h"
#include "storage/rocksdb_adapter.h"

namespace walshift::storage {

// A compaction also rewrites the files that the range shares with its neighbors.
constexpr uint64_t kMinReclaimedSize = uint64_t{16} << 20;
constexpr Duration kSnapshotPollInterval = 200ms;

// Precedes the keys of storage 0, and lies in no range that a reader of the store uses.
constexpr std::string_view kRangesKey("\0", 1);

RangeReclaimer::RangeReclaimer(rocksdb::DB& database) : database_(database) {
  std::string value;
  if (!read_stored_value(database, nullptr, kRangesKey, value)) {
    return;
  }
  std::vector<KeyRange> ranges;
  for (ByteReader reader(decode_versioned_value(value).bytes); !reader.is_at_end();) {
    ranges.push_back({std::string(reader.read_string()), std::string(reader.read_string())});
  }
  add_ranges(ranges, 0);
}

void RangeReclaimer::save_ranges(std::span<const KeyRange> new_ranges,
                                 rocksdb::WriteBatch& output) {
  const LockGuard guard(mutex_);
  if (!std::exchange(has_unsaved_removal_, false) && new_ranges.empty()) {
    return;
  }
  std::string value;
  encode_versioned_value({kInvalidLsn, {}}, value);
  const auto write_range = [&](const KeyRange& range) {
    ByteWriter(value).write_string(range.begin);
    ByteWriter(value).write_string(range.end);
  };
  std::ranges::for_each(erasures_, write_range, &Erasure::range);
  std::ranges::for_each(new_ranges, write_range);
  check_status(output.Put(kRangesKey, value), "write");
}

void RangeReclaimer::add_ranges(std::span<const KeyRange> ranges, Sequence sequence) {
  const LockGuard guard(mutex_);
  for (const KeyRange& range : ranges) {
    erasures_.push_back({range, sequence});
  }
  if (is_worker_running_ || erasures_.empty()) {
    return;
  }
  try {
    worker_.emplace("reclaim", [this] {
      while (run_step()) {
        runtime::check_interrupts();
      }
    });
    is_worker_running_ = true;
  } catch (const Error&) {
    return;  // The limit on threads is reached.
  }
}

// Measures all new ranges before it waits for a snapshot, which keeps the saved list short. Returns
// false if no range is left.
bool RangeReclaimer::run_step() {
  UniqueLock lock(mutex_);
  if (erasures_.empty()) {
    is_worker_running_ = false;
    return false;
  }
  auto erasure = std::ranges::find(erasures_, uint64_t{0}, &Erasure::size);
  erasure = erasure == erasures_.end() ? erasures_.begin() : erasure;
  lock.unlock();
  Sequence oldest_sequence = 0;  // Zero if there is no snapshot.
  if (erasure->size == 0) {
    const rocksdb::Range bounds(erasure->range.begin, erasure->range.end);
    if (database_.GetApproximateSizes(&bounds, 1, &erasure->size).ok() &&
        erasure->size >= kMinReclaimedSize) {
      return true;
    }
  } else if (database_.GetIntProperty(rocksdb::DB::Properties::kOldestSnapshotSequence,
                                      &oldest_sequence) &&
             oldest_sequence != 0 && oldest_sequence < erasure->sequence) {
    runtime::sleep_for(kSnapshotPollInterval);
    return true;
  } else {
    reclaim_range(*erasure);
  }
  lock.lock();
  erasures_.erase(erasure);
  has_unsaved_removal_ = true;
  return true;
}

void RangeReclaimer::reclaim_range(const Erasure& erasure) {
  const rocksdb::Range bounds(erasure.range.begin, erasure.range.end);
  // DeleteFilesInRange would be faster, but can remove a row and its tombstone and leave its patch.
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  options.canceled = &is_stopping_;
  const rocksdb::Status status = database_.CompactRange(options, &bounds.start, &bounds.limit);
  if (!status.ok() && !is_stopping_) {
    log_warning("cannot free {} bytes of erased rows: {}", erasure.size, status.ToString());
  }
}

}  // namespace walshift::storage
