#pragma once

#include <memory>

#include "common/clock.h"

namespace rocksdb {
class DB;
class RateLimiter;
}  // namespace rocksdb

namespace walshift::storage {

// The work that flushes and compactions have yet to do.
struct Backlog {
  uint64_t immutable_memtable_count = 0;
  uint64_t level_0_file_count = 0;
  uint64_t compaction_size = 0;
};

Backlog get_backlog(rocksdb::DB& database);

// Keeps flushes and compactions at the lowest rate that keeps up with the writer, because their
// bursts delay the WAL's syncs (journal/store-write-path.md). For the store's writer only.
class WritePacer {
 public:
  static std::shared_ptr<rocksdb::RateLimiter> make_rate_limiter();

  // `database` must use a limiter from make_rate_limiter, and outlive the pacer.
  explicit WritePacer(rocksdb::DB& database);

  void record_write(size_t size);

  // Returns what flushes and compactions have begun to write, in units so large that a very slow
  // disk shows no progress for seconds. Thread-safe.
  uint64_t get_background_write_count() const;

  // Returns the size of the memtables beyond two, at the last check.
  size_t get_excess_memtable_size() const { return excess_memtable_size_; }

 private:
  // Returns true if the rate is too low.
  bool check_backlog();
  void update_excess_size(const Backlog& backlog);

  rocksdb::DB& database_;
  const std::shared_ptr<rocksdb::RateLimiter> limiter_;
  const size_t check_interval_size_;
  const size_t memtable_size_;
  const uint64_t max_level_0_file_count_;
  size_t excess_memtable_size_ = 0;
  size_t written_size_ = 0;
  bool was_flushing_ = false;
  int64_t doubling_count_ = 0;  // Of the minimum rate.
  TimePoint change_time_;
};

}  // namespace walshift::storage
