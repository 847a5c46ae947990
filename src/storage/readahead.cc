#include "storage/readahead.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/memory_budget.h"
#include "runtime/background_job.h"
#include "runtime/background_throttle.h"
#include "storage/block_repair.h"
#include "storage/rocksdb_adapter.h"
#include "storage/scan_permit.h"

namespace walshift::storage {
namespace {

constexpr size_t kTargetChunkSize = size_t{512} << 10;
constexpr size_t kMaxChunkSize = kTargetChunkSize * 3 / 2;
constexpr size_t kChunkCapacity = kMaxChunkSize + (size_t{32} << 10);  // With the last entry.
constexpr size_t kMaxSegmentCount = 8;

// Returns true if a scan that has `segment_count` segments may start another.
bool can_add_segment(size_t segment_count) {
  // Operators that cannot spill keep most of the work memory.
  const size_t memory_limit = get_work_memory_limit();
  return segment_count == 0 ||
         (segment_count < std::min(kMaxSegmentCount, memory_limit / 16 / kChunkCapacity) &&
          ScanPermit::get_free_count() > 0 && get_reserved_work_memory() < memory_limit / 2);
}

// Returns zero if `chunk` is too small to predict anything.
KeyDistance predict_segment_width(const Chunk& chunk) {
  if (chunk.entries.size() < kTargetChunkSize / 4) {
    return {};
  }
  return KeyDistance::measure_keys(chunk.get_first_key(), chunk.get_last_key(),
                                   kTargetChunkSize / static_cast<double>(chunk.entries.size()));
}

}  // namespace

struct Readahead::Segment {
  KeyRange range;  // `job` removes what it has passed.
  MemoryReservation reservation;
  Chunk chunk;
  bool is_complete = false;          // True if `range` has no other entries.
  Duration cpu_time{};               // Of `job`.
  std::optional<ScanPermit> permit;  // While `job` runs.
  // Uses the other members, so it is the last and ends first.
  std::optional<runtime::BackgroundJob> job;
};

Readahead::Readahead(rocksdb::DB& database, SnapshotPtr snapshot, KeyRange range,
                     Direction direction)
    : database_(database),
      snapshot_(std::move(snapshot)),
      direction_(direction),
      unassigned_range_(std::move(range)) {
  start_segments({});
}

Readahead::~Readahead() = default;

void Readahead::read_chunk(Chunk& chunk) {
  Segment& segment = segments_.front();
  segment.job->finish();
  if (const runtime::Task& task = runtime::Task::get_current();
      task.get_workload_class() == runtime::WorkloadClass::kBackground) {
    runtime::throttle_statement(segment.cpu_time, task, runtime::Interrupts::kNone);
  }
  spare_chunk_ = std::exchange(chunk, std::move(segment.chunk));
  if (segment.is_complete) {
    segments_.pop_front();
  } else if (segments_.size() > 1) {
    start_job(segment);
  } else {
    // The rest of the last segment is divided again.
    unassigned_range_.begin = std::move(segment.range.begin);
    if (direction_ == Direction::kBackward) {
      unassigned_range_.end = std::move(segment.range.end);
    }
    segments_.clear();
  }
  start_segments(direction_ == Direction::kForward ? predict_segment_width(chunk) : KeyDistance{});
}

// With a `segment_width` of zero, one segment takes all of unassigned_range_.
void Readahead::start_segments(KeyDistance segment_width) {
  auto& [begin, end] = unassigned_range_;
  while (begin < end && can_add_segment(segments_.size())) {
    Segment& segment = segments_.emplace_back();
    segment.range = {begin, std::min(end, segment_width.add_to_key(begin).value_or(end))};
    segment.reservation.force_add_bytes(kChunkCapacity);
    begin = segment.range.end;
    start_job(segment);
  }
}

void Readahead::start_job(Segment& segment) {
  segment.chunk = std::exchange(spare_chunk_, {});
  segment.chunk.entries.reserve(kChunkCapacity);
  segment.permit.emplace();
  segment.job.emplace([this, &segment] {
    const absl::Cleanup permit_release = [&] { segment.permit.reset(); };
    const Duration initial_cpu_time = runtime::get_thread_cpu_time();
    read_segment(segment);
    segment.cpu_time = runtime::get_thread_cpu_time() - initial_cpu_time;
  });
}

void Readahead::read_segment(Segment& segment) const {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot_.get();
  options.max_skippable_internal_keys = ChunkSource::kMaxSkippedCount;
  std::optional<ChunkSource> source;
  // A local variable, which shares no cache line with another segment.
  Chunk chunk = std::move(segment.chunk);
  const rocksdb::Status status = run_with_repair(database_.GetName(), [&] {
    source.emplace(database_, options, segment.range, direction_);
    source->read_chunk(SIZE_MAX, kMaxChunkSize, chunk);
    return source->get_status();
  });
  if (!source->has_reached_skip_limit()) {
    check_read_status(database_, status, "scan");
  }
  source->exclude_passed_keys(chunk, segment.range);
  segment.chunk = std::move(chunk);
  segment.is_complete = source->is_exhausted();
}

}  // namespace walshift::storage
