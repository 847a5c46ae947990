#include "storage/bulk_throttle.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cmath>
#include <limits>

#include "runtime/task.h"

namespace walshift::storage {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds kAveragingTime = 10s;
constexpr Seconds kMaxSleepTime = 10ms;   // A waiter notices a new rate or share this soon.
constexpr double kInitialRateFactor = 8;  // Of min_rate, for writers without a recent average.

}  // namespace

void BulkThrottle::set_pressure(double pressure, Duration elapsed_time) {
  average_rate_ = average_rate_ * std::exp(-elapsed_time / kAveragingTime) +
                  static_cast<double>(admitted_size_.exchange(0)) / kAveragingTime.count();
  pressure_ = pressure;
}

double BulkThrottle::get_rate() const {
  const double pressure = pressure_;
  if (pressure <= 0) {
    return std::numeric_limits<double>::infinity();
  }
  const double average_rate = std::max(average_rate_.load(), kInitialRateFactor * min_rate_);
  return std::max(average_rate * (1 - pressure) / pressure, min_rate_);
}

void BulkThrottle::admit_write(size_t size) {
  if (pressure_ > 0) {
    ++waiter_count_;
    const absl::Cleanup end_wait = [this] { --waiter_count_; };
    auto remaining_size = static_cast<double>(size);
    for (double rate = 0; remaining_size > 0 && std::isfinite(rate = get_rate() / waiter_count_);) {
      const TimePoint start_time = get_monotonic_time();
      runtime::sleep_for(
          std::chrono::ceil<Duration>(std::min(Seconds(remaining_size / rate), kMaxSleepTime)));
      remaining_size -= rate * Seconds(get_monotonic_time() - start_time).count();
    }
  }
  admitted_size_ += size;
}

}  // namespace walshift::storage
