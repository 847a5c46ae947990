#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <optional>

#include "runtime/worker.h"
#include "storage/batch.h"

namespace walshift::storage {

// Frees the disk space of large erased ranges, which RocksDB would keep until later writes happen
// to compact them. Has a thread only while it has ranges. `database` must outlive it. For one
// thread.
class RangeReclaimer {
 public:
  explicit RangeReclaimer(rocksdb::DB& database) : database_(database) {}
  ~RangeReclaimer() { is_stopping_ = true; }

  // Compacts `range` once no snapshot is older than `sequence`, the state that erased it.
  void add_range(const KeyRange& range, Sequence sequence);

 private:
  struct Erasure {
    KeyRange range;
    Sequence sequence;
  };

  std::optional<Erasure> take_erasure();
  void reclaim_range(const Erasure& erasure);

  rocksdb::DB& database_;
  std::atomic<bool> is_stopping_ = false;
  std::mutex mutex_;
  std::deque<Erasure> erasures_;
  bool is_worker_running_ = false;
  std::optional<runtime::Worker> worker_;
};

}  // namespace walshift::storage
