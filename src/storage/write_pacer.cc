#include "storage/write_pacer.h"

#include <rocksdb/db.h>
#include <rocksdb/rate_limiter.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <thread>
#include <utility>

#include "common/injection.h"

namespace walshift::storage {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kCheckInterval = 100ms;
constexpr int kChecksPerMemtable = 8;
constexpr int kChecksPerEstimate = 10;    // Of the cycle size.
constexpr Seconds kDoublingTime = 1s;     // Also the time in which an unneeded rate halves.
constexpr Seconds kCompletionTime = 60s;  // For the compactions that are due.
constexpr double kMaxRateFactor = 256;    // Of the minimum rate, as is the next.
constexpr double kMinBulkRateFactor = 1.0 / 24;
constexpr Duration kBurstDuration = 10ms;

// Grants requests in their order. RocksDB 7.8's GenericRateLimiter can lose a wakeup, which stops
// all flushes forever.
class SleepingRateLimiter final : public rocksdb::RateLimiter {
 public:
  using Priority = rocksdb::Env::IOPriority;
  using RateLimiter::Request;

  explicit SleepingRateLimiter(int64_t rate) : bytes_per_second_(rate) {}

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
  std::atomic<int64_t> bytes_per_second_;
  std::atomic<int64_t> total_size_ = 0;
  std::atomic<int64_t> request_count_ = 0;
  Mutex mutex_;
  TimePoint next_grant_time_ GUARDED_BY(mutex_);
};

}  // namespace

double RateController::update_rate(const Backlog& backlog, Duration elapsed_time,
                                   double written_fraction) {
  const double time_step = elapsed_time / kDoublingTime;
  rate_ *=
      std::exp2(backlog.is_behind() ? std::max(time_step, written_fraction * kChecksPerMemtable)
                                    : -time_step);
  const double completion_rate =
      static_cast<double>(backlog.compaction_size) / kCompletionTime.count();
  rate_ = std::clamp(std::max(rate_, completion_rate), min_rate_, kMaxRateFactor * min_rate_);
  return rate_;
}

std::shared_ptr<rocksdb::RateLimiter> WritePacer::make_rate_limiter(int64_t min_rate) {
  return std::make_shared<SleepingRateLimiter>(min_rate);
}

WritePacer::WritePacer(rocksdb::DB& database, const disk::Ledger* ledger)
    : WritePacer(database, ledger, database.GetOptions()) {}

WritePacer::WritePacer(rocksdb::DB& database, const disk::Ledger* ledger,
                       const rocksdb::Options& options)
    : database_(database),
      ledger_(ledger),
      limiter_(options.rate_limiter),
      memtable_size_(options.write_buffer_size),
      base_level_size_(options.max_bytes_for_level_base),
      throttle_(kMinBulkRateFactor * static_cast<double>(limiter_->GetBytesPerSecond())),
      small_write_throttle_(kMinBulkRateFactor *
                            static_cast<double>(limiter_->GetBytesPerSecond())),
      controller_(static_cast<double>(limiter_->GetBytesPerSecond())),
      timer_("pacer", [this] { run_timer(); }) {}

void WritePacer::run_timer() {
  for (uint64_t tick_count = 1;; ++tick_count) {
    check_backlog();
    runtime::sleep_for(kCheckInterval);
    if (tick_count % kChecksPerEstimate == 0 && get_backlog().compaction_size > 0) {
      cycle_size_ = estimate_cycle_size(database_, base_level_size_);
    }
  }
}

void WritePacer::record_write(size_t size) {
  // A fast writer fills a small memtable between two checks of the timer.
  if ((written_size_ += size) >= memtable_size_ / kChecksPerMemtable) {
    check_backlog();
  }
}

void WritePacer::admit_small_write(size_t size) {
  // Until then, commits do not even write the throttle's average.
  if (throttle_.get_pressure() > 0) [[unlikely]] {
    const runtime::WaitScope scope(runtime::WaitEvent::kAdmission);
    small_write_throttle_.admit_write(size);
  }
}

Backlog WritePacer::get_backlog() const {
  const LockGuard guard(mutex_);
  return backlog_;
}

uint64_t WritePacer::get_background_write_size() const { return limiter_->GetTotalBytesThrough(); }

void WritePacer::check_backlog() {
  Backlog backlog = read_backlog(database_, memtable_size_, cycle_size_);
  backlog.is_urgent = is_urgent_ || (ledger_ != nullptr && ledger_->is_space_awaited());
  const bool is_forced = injection::reach_point("store_full_pressure");
  const LockGuard guard(mutex_);
  const TimePoint now = get_monotonic_time();
  const Duration elapsed_time = now - std::exchange(check_time_, now);
  const double written_fraction =
      static_cast<double>(written_size_.exchange(0)) / static_cast<double>(memtable_size_);
  backlog_ = backlog;
  limiter_->SetBytesPerSecond(
      static_cast<int64_t>(controller_.update_rate(backlog, elapsed_time, written_fraction)));
  throttle_.set_pressure(is_forced ? 1 : backlog.get_pressure(), elapsed_time);
  small_write_throttle_.set_pressure(backlog.get_stall_pressure(), elapsed_time);
  excess_memtable_size_ =
      static_cast<size_t>(std::max(backlog.memtable_count - 1, 0.0)) * memtable_size_;
}

}  // namespace walshift::storage
