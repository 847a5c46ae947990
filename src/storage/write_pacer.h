#pragma once

#include <memory>

#include "common/clock.h"
#include "common/mutex.h"
#include "disk/ledger.h"
#include "runtime/worker.h"
#include "storage/backlog.h"
#include "storage/bulk_throttle.h"

namespace rocksdb {
struct Options;
class RateLimiter;
}  // namespace rocksdb

namespace walshift::storage {

// Chooses the rate of flushes and compactions. A state machine without I/O.
class RateController {
 public:
  explicit RateController(double min_rate) : min_rate_(min_rate) {}

  // Returns bytes per second, never fewer than before while `backlog` is behind. The time and the
  // fraction of a memtable that was written both count from the previous call.
  double update_rate(const Backlog& backlog, Duration elapsed_time, double written_fraction);

 private:
  const double min_rate_;
  double rate_ = min_rate_;
};

// Keeps flushes and compactions at the lowest rate that keeps up with the writer, because their
// bursts delay the WAL's syncs, and bulk writers at the rate that compactions sustain
// (journal/compaction-pacing.md). Reads the backlog on a timer, and after large writes.
// Thread-safe, with one caller of record_write at a time.
class WritePacer {
 public:
  static constexpr int64_t kMinBytesPerSecond = int64_t{24} << 20;

  static std::shared_ptr<rocksdb::RateLimiter> make_rate_limiter(
      int64_t min_rate = kMinBytesPerSecond);

  // `database` must use a new limiter from make_rate_limiter, and outlive the pacer, as must
  // `ledger`. The store counts as behind while anything waits for space there.
  explicit WritePacer(rocksdb::DB& database, const disk::Ledger* ledger = nullptr);

  void record_write(size_t size);

  // While this is set, the store counts as behind. For work that returns disk space.
  void set_urgent(bool is_urgent) { is_urgent_ = is_urgent; }

  BulkThrottle& get_throttle() { return throttle_; }
  Backlog get_backlog() const;

  // Throws on an interrupt.
  void admit_small_write(size_t size);

  // Returns what flushes and compactions have begun to write.
  uint64_t get_background_write_size() const;

  // Returns the size of the memtables beyond two, at the last check.
  size_t get_excess_memtable_size() const { return excess_memtable_size_; }

 private:
  WritePacer(rocksdb::DB& database, const disk::Ledger* ledger, const rocksdb::Options& options);

  [[noreturn]] void run_timer();
  void check_backlog();

  rocksdb::DB& database_;
  const disk::Ledger* const ledger_;
  const std::shared_ptr<rocksdb::RateLimiter> limiter_;
  const size_t memtable_size_;
  const size_t base_level_size_;
  BulkThrottle throttle_;
  BulkThrottle small_write_throttle_;
  std::atomic<uint64_t> cycle_size_ = estimate_cycle_size(database_, base_level_size_);
  std::atomic<size_t> excess_memtable_size_ = 0;
  std::atomic<size_t> written_size_ = 0;  // Since the last check.
  std::atomic<bool> is_urgent_ = false;
  mutable Mutex mutex_;
  RateController controller_ GUARDED_BY(mutex_);
  Backlog backlog_ GUARDED_BY(mutex_);
  TimePoint check_time_ GUARDED_BY(mutex_) = get_monotonic_time();
  runtime::Worker timer_;  // Uses the other members.
};

}  // namespace walshift::storage
