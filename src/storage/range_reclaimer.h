#pragma once

#include <atomic>
#include <list>
#include <optional>
#include <span>

#include "common/mutex.h"
#include "runtime/worker.h"
#include "storage/batch.h"

namespace rocksdb {
class WriteBatch;
}  // namespace rocksdb

namespace walshift::storage {

// Frees the disk space of large erased ranges, which RocksDB would keep until later writes happen
// to compact them. Has a thread only while it has ranges. `database` must outlive it. For one
// thread.
class RangeReclaimer {
 public:
  // Resumes the ranges that save_ranges has stored.
  explicit RangeReclaimer(rocksdb::DB& database);
  ~RangeReclaimer() { is_stopping_ = true; }

  // Adds the list of unreclaimed ranges, if it has changed, to the batch that erases `new_ranges`.
  void save_ranges(std::span<const KeyRange> new_ranges, rocksdb::WriteBatch& output);

  // Compacts `ranges` once no snapshot is older than `sequence`, the state that erased them. Call
  // it after each write, which also retries a thread that could not start.
  void add_ranges(std::span<const KeyRange> ranges, Sequence sequence);

 private:
  struct Erasure {
    KeyRange range;
    Sequence sequence;
    uint64_t size = 0;  // Zero until it is measured.
  };

  bool run_step();
  void reclaim_range(const Erasure& erasure);

  rocksdb::DB& database_;
  std::atomic<bool> is_stopping_ = false;
  Mutex mutex_;
  // Only the worker changes or removes an element.
  std::list<Erasure> erasures_ GUARDED_BY(mutex_);
  bool has_unsaved_removal_ GUARDED_BY(mutex_) = false;
  bool is_worker_running_ GUARDED_BY(mutex_) = false;
  std::optional<runtime::Worker> worker_;
};

}  // namespace walshift::storage
