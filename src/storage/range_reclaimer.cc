#include "storage/range_reclaimer.h"

#include <rocksdb/db.h>

#include "common/bytes.h"
#include "common/check.h"
#include "common/log.h"
#include "storage/file_unlinking.h"
#include "storage/rocksdb_adapter.h"
#include "storage/tombstone_collector.h"
#include "storage/write_pacer.h"

namespace walshift::storage {

// A compaction also rewrites the files that the range shares with its neighbors.
constexpr uint64_t kMinReclaimedSize = uint64_t{16} << 20;
constexpr int kMaxPassCount = 3;
constexpr Duration kSnapshotPollInterval = 200ms;

// Precedes the keys of storage 0, and lies in no range that a reader of the store uses.
constexpr std::string_view kRangesKey("\0", 1);

RangeReclaimer::RangeReclaimer(rocksdb::DB& database, WritePacer& pacer, size_t scale_divisor)
    : database_(database),
      pacer_(pacer),
      min_size_(kMinReclaimedSize / scale_divisor),
      marks_ranges_(get_range_marking_flag(database)) {
  std::string value;
  if (!read_stored_value(database, nullptr, kRangesKey, value)) {
    marks_ranges_ = true;
    return;
  }
  const LockGuard guard(mutex_);
  std::optional<Sequence> previous_sequence;
  for (ByteReader reader(decode_versioned_value(value).bytes); !reader.is_at_end();) {
    KeyRange range{std::string(reader.read_string()), std::string(reader.read_string())};
    if (range.end.empty() && range.begin.empty()) {
      previous_sequence = reader.read_varint();
    } else {
      erasures_.push_back({std::move(range), 0, std::exchange(previous_sequence, std::nullopt)});
    }
  }
  start_worker();
}

void RangeReclaimer::save_ranges(std::span<const KeyRange> erased_ranges,
                                 std::optional<Sequence> previous_sequence,
                                 std::span<const KeyRange> compacted_ranges,
                                 rocksdb::WriteBatch& output) {
  const LockGuard guard(mutex_);
  if (!std::exchange(has_unsaved_removal_, false) && erased_ranges.empty() &&
      compacted_ranges.empty()) {
    return;
  }
  std::string value;
  encode_versioned_value({kInvalidLsn, {}}, value);
  // Two empty strings and a sequence precede a range whose files may be unlinked (version 4).
  const auto write_range = [&](const KeyRange& range, std::optional<Sequence> sequence) {
    ByteWriter writer(value);
    if (sequence) {
      writer.write_string({});
      writer.write_string({});
      writer.write_varint(*sequence);
    }
    writer.write_string(range.begin);
    writer.write_string(range.end);
  };
  for (const Erasure& erasure : erasures_) {
    write_range(erasure.range, erasure.previous_sequence);
  }
  for (const KeyRange& range : erased_ranges) {
    write_range(range, previous_sequence);
  }
  for (const KeyRange& range : compacted_ranges) {
    write_range(range, std::nullopt);
  }
  check_status(output.Put(kRangesKey, value), "write");
}

void RangeReclaimer::add_ranges(std::span<const KeyRange> ranges, Sequence sequence,
                                std::optional<Sequence> previous_sequence) {
  const LockGuard guard(mutex_);
  for (const KeyRange& range : ranges) {
    erasures_.push_back({range, sequence, previous_sequence});
  }
  start_worker();
}

void RangeReclaimer::start_worker() {
  marks_ranges_ = erasures_.empty();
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

// Measures all new ranges before it waits for a snapshot, which keeps the saved list short. Unlinks
// the files of all ranges before it compacts one, which takes far longer.
std::list<RangeReclaimer::Erasure>::iterator RangeReclaimer::choose_erasure(
    Sequence oldest_sequence) {
  auto erasure = std::ranges::find(erasures_, uint64_t{0}, &Erasure::size);
  if (erasure == erasures_.end()) {
    erasure = std::ranges::find_if(erasures_, [&](const Erasure& candidate) {
      return candidate.needs_unlinking && candidate.sequence <= oldest_sequence;
    });
  }
  return erasure == erasures_.end() ? erasures_.begin() : erasure;
}

// Returns false if no range is left.
bool RangeReclaimer::run_step() {
  const Sequence oldest_sequence = find_oldest_sequence(database_);
  UniqueLock lock(mutex_);
  if (erasures_.empty()) {
    is_worker_running_ = false;
    return false;
  }
  const auto erasure = choose_erasure(oldest_sequence);
  lock.unlock();
  if (erasure->size == 0) {
    if (measure_range(*erasure)) {
      return true;
    }
  } else if (oldest_sequence < erasure->sequence) {
    runtime::sleep_for(kSnapshotPollInterval);
    return true;
  } else {
    // Without unlinking, the compaction reads the whole range, and may take hours.
    pacer_.set_urgent(erasure->previous_sequence.has_value());
    const bool is_unlinking = std::exchange(erasure->needs_unlinking, false);
    const rocksdb::Status status =
        is_unlinking ? unlink_erased_files(database_, erasure->range, *erasure->previous_sequence)
                     : compact_range(erasure->range);
    pacer_.set_urgent(false);
    if (!status.ok() && !is_stopping_) {
      log_warning("cannot free {} bytes of erased rows: {}", erasure->size, status.ToString());
    }
    if (is_unlinking) {
      return true;
    }
    // CompactRange chooses its levels first, so a running compaction can move rows below them.
    if (status.ok() && erasure->previous_sequence && ++erasure->pass_count < kMaxPassCount &&
        measure_range(*erasure)) {
      erasure->needs_unlinking = true;
      return true;
    }
  }
  lock.lock();
  erasures_.erase(erasure);
  marks_ranges_ = erasures_.empty();
  has_unsaved_removal_ = true;
  return true;
}

// Sets the size of `erasure`, and returns true if that is worth reclaiming.
bool RangeReclaimer::measure_range(Erasure& erasure) {
  const rocksdb::Range bounds(erasure.range.begin, erasure.range.end);
  return database_.GetApproximateSizes(&bounds, 1, &erasure.size).ok() && erasure.size >= min_size_;
}

rocksdb::Status RangeReclaimer::compact_range(const KeyRange& range) {
  const rocksdb::Range bounds(range.begin, range.end);
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
  options.canceled = &is_stopping_;
  return database_.CompactRange(options, &bounds.start, &bounds.limit);
}

}  // namespace walshift::storage
