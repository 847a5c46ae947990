#pragma once

#include <atomic>
#include <list>
#include <optional>
#include <span>

#include "common/mutex.h"
#include "runtime/worker.h"
#include "storage/batch.h"

namespace rocksdb {
class Status;
class WriteBatch;
}  // namespace rocksdb

namespace walshift::storage {

class WritePacer;

// Frees the disk space of large erased ranges, which RocksDB would keep until later writes happen
// to compact them. Has a thread only while it has ranges. `database` and `pacer` must outlive it.
// For one thread.
class RangeReclaimer {
 public:
  // Resumes the ranges that save_ranges has stored.
  RangeReclaimer(rocksdb::DB& database, WritePacer& pacer, size_t scale_divisor);
  ~RangeReclaimer() { is_stopping_ = true; }

  // Adds the list of unreclaimed ranges, if it has changed, to the batch that erases
  // `erased_ranges`. For `previous_sequence`, which applies to those, see add_ranges.
  void save_ranges(std::span<const KeyRange> erased_ranges,
                   std::optional<Sequence> previous_sequence,
                   std::span<const KeyRange> compacted_ranges, rocksdb::WriteBatch& output);

  // Compacts `ranges` once no snapshot is older than `sequence`, the state that erased them. Call
  // it after each write, which also retries a thread that could not start. With a
  // `previous_sequence`, it first calls unlink_erased_files.
  void add_ranges(std::span<const KeyRange> ranges, Sequence sequence,
                  std::optional<Sequence> previous_sequence = std::nullopt);

 private:
  struct Erasure {
    KeyRange range;
    Sequence sequence;
    std::optional<Sequence> previous_sequence;
    uint64_t size = 0;  // Zero until it is measured.
    bool needs_unlinking = previous_sequence.has_value();
    int pass_count = 0;
  };

  void start_worker() REQUIRES(mutex_);
  bool run_step();
  std::list<Erasure>::iterator choose_erasure(Sequence oldest_sequence) REQUIRES(mutex_);
  bool measure_range(Erasure& erasure);
  rocksdb::Status compact_range(const KeyRange& range);

  rocksdb::DB& database_;
  WritePacer& pacer_;
  const uint64_t min_size_;
  // Set while erasures_ is empty. Compactions then free the small ranges, and read no large one.
  std::atomic<bool>& marks_ranges_;
  std::atomic<bool> is_stopping_ = false;
  Mutex mutex_;
  // Only the worker changes or removes an element.
  std::list<Erasure> erasures_ GUARDED_BY(mutex_);
  bool has_unsaved_removal_ GUARDED_BY(mutex_) = false;
  bool is_worker_running_ GUARDED_BY(mutex_) = false;
  std::optional<runtime::Worker> worker_;
};

}  // namespace walshift::storage
