#include "storage/write_pacer.h"

#include <rocksdb/db.h>
#include <rocksdb/rate_limiter.h>

#include <algorithm>
#include <atomic>
#include <thread>
#include <utility>

#include "common/arithmetic.h"
#include "common/mutex.h"

namespace walshift::storage {

constexpr int64_t kMinBytesPerSecond = int64_t{24} << 20;
constexpr int64_t kMaxDoublingCount = 8;
constexpr int64_t kProgressUnitSize = int64_t{4} << 20;
constexpr int kMaxLateFileCount = 3;  // Those that enter level 0 while its compaction is due.
constexpr Duration kHalvingInterval = 1s;
constexpr Duration kBurstDuration = 10ms;

namespace {

// Grants requests in their order. RocksDB 7.8's GenericRateLimiter can lose a wakeup, which stops
// all flushes forever.
class SleepingRateLimiter final : public rocksdb::RateLimiter {
 public:
  using Priority = rocksdb::Env::IOPriority;
  using RateLimiter::Request;

  void Request(int64_t size, Priority, rocksdb::Statistics*) override {
    total_size_ += size;
    ++request_count_;
    UniqueLock lock(mutex_);
    const TimePoint grant_time = std::max(next_grant_time_, get_monotonic_time() - kBurstDuration);
    next_grant_time_ = grant_time + Duration(1s) * size / bytes_per_second_.load();
    lock.unlock();
    std::this_thread::sleep_until(grant_time);
  }

  void SetBytesPerSecond(int64_t rate) override { bytes_per_second_ = rate; }
  int64_t GetBytesPerSecond() const override { return bytes_per_second_; }
  int64_t GetSingleBurstBytes() const override { return bytes_per_second_ / (1s / kBurstDuration); }
  int64_t GetTotalBytesThrough(Priority) const override { return total_size_; }
  int64_t GetTotalRequests(Priority) const override { return request_count_; }

 private:
  std::atomic<int64_t> bytes_per_second_ = kMinBytesPerSecond;
  std::atomic<int64_t> total_size_ = 0;
  std::atomic<int64_t> request_count_ = 0;
  Mutex mutex_;
  TimePoint next_grant_time_ GUARDED_BY(mutex_);
};

}  // namespace

Backlog get_backlog(rocksdb::DB& database) {
  using Properties = rocksdb::DB::Properties;
  const auto get_number = [&](const std::string& property) {
    std::string text;
    return database.GetProperty(property, &text) ? std::stoull(text) : 0;
  };
  return {get_number(Properties::kNumImmutableMemTable),
          get_number(Properties::kNumFilesAtLevelPrefix + "0"),
          get_number(Properties::kEstimatePendingCompactionBytes)};
}

std::shared_ptr<rocksdb::RateLimiter> WritePacer::make_rate_limiter() {
  return std::make_shared<SleepingRateLimiter>();
}

WritePacer::WritePacer(rocksdb::DB& database)
    : database_(database),
      limiter_(database.GetOptions().rate_limiter),
      check_interval_size_(database.GetOptions().write_buffer_size / 8),
      memtable_size_(database.GetOptions().write_buffer_size),
      max_level_0_file_count_(database.GetOptions().level0_file_num_compaction_trigger +
                              kMaxLateFileCount) {}

void WritePacer::record_write(size_t size) {
  const TimePoint now = get_monotonic_time();
  const int64_t doubling_count =
      std::max<int64_t>(doubling_count_ - (now - change_time_) / kHalvingInterval, 0);
  written_size_ += size;
  const bool is_behind = written_size_ >= check_interval_size_ && check_backlog();
  if (excess_memtable_size_ > 0) {  // A few small writes must return the memory too.
    update_excess_size(get_backlog(database_));
  }
  if (is_behind || doubling_count != doubling_count_) {
    doubling_count_ = std::min(doubling_count + (is_behind ? 1 : 0), kMaxDoublingCount);
    change_time_ = now;
    limiter_->SetBytesPerSecond(kMinBytesPerSecond << doubling_count_);
  }
}

uint64_t WritePacer::get_background_write_count() const {
  return limiter_->GetTotalBytesThrough() / kProgressUnitSize;
}

void WritePacer::update_excess_size(const Backlog& backlog) {
  excess_memtable_size_ =
      subtract_saturating(backlog.immutable_memtable_count, uint64_t{1}) * memtable_size_;
}

bool WritePacer::check_backlog() {
  written_size_ = 0;
  const Backlog backlog = get_backlog(database_);
  update_excess_size(backlog);
  const bool is_flushing = backlog.immutable_memtable_count > 0;
  const bool is_flush_slow = std::exchange(was_flushing_, is_flushing) && is_flushing;
  return is_flush_slow || backlog.level_0_file_count > max_level_0_file_count_ ||
         backlog.compaction_size >= uint64_t{1} << 30;
}

}  // namespace walshift::storage
