#include "storage/write_pacer.h"

#include <rocksdb/db.h>
#include <rocksdb/rate_limiter.h>

#include <algorithm>
#include <utility>

namespace walshift::storage {

constexpr int64_t kMinBytesPerSecond = int64_t{24} << 20;
constexpr int64_t kMaxDoublingCount = 8;
constexpr Duration kHalvingInterval = 1s;
constexpr std::chrono::microseconds kRefillInterval = 10ms;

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
  return std::shared_ptr<rocksdb::RateLimiter>(
      rocksdb::NewGenericRateLimiter(kMinBytesPerSecond, kRefillInterval.count()));
}

WritePacer::WritePacer(rocksdb::DB& database)
    : database_(database),
      limiter_(database.GetOptions().rate_limiter),
      check_interval_size_(database.GetOptions().write_buffer_size / 8) {}

void WritePacer::record_write(size_t size) {
  const TimePoint now = get_monotonic_time();
  const int64_t doubling_count =
      std::max<int64_t>(doubling_count_ - (now - change_time_) / kHalvingInterval, 0);
  written_size_ += size;
  const bool is_behind = written_size_ >= check_interval_size_ && check_backlog();
  if (is_behind || doubling_count != doubling_count_) {
    doubling_count_ = std::min(doubling_count + (is_behind ? 1 : 0), kMaxDoublingCount);
    change_time_ = now;
    limiter_->SetBytesPerSecond(kMinBytesPerSecond << doubling_count_);
  }
}

bool WritePacer::check_backlog() {
  written_size_ = 0;
  const Backlog backlog = get_backlog(database_);
  const bool is_flushing = backlog.immutable_memtable_count > 0;
  const bool is_flush_slow = std::exchange(was_flushing_, is_flushing) && is_flushing;
  return is_flush_slow || backlog.level_0_file_count >= 8 ||
         backlog.compaction_size >= uint64_t{1} << 30;
}

}  // namespace walshift::storage
