#pragma once

#include <atomic>
#include <cstddef>

#include "common/clock.h"

namespace walshift::storage {

// Slows bulk writers to the rate that compactions sustain (journal/compaction-pacing.md). The rate
// is their recent average times (1 - pressure) / pressure, so the pressure settles near 0.5 on any
// machine. Thread-safe, with one caller of set_pressure at a time.
class BulkThrottle {
 public:
  // `min_rate`, in bytes per second, applies at any pressure, so that no writer starves.
  explicit BulkThrottle(double min_rate) : min_rate_(min_rate) {}

  // `elapsed_time` is the time since the previous call.
  void set_pressure(double pressure, Duration elapsed_time);
  double get_pressure() const { return pressure_; }

  // Returns the limit in bytes per second, which is infinite without pressure.
  double get_rate() const;

  // Waits until `size` bytes are granted. All waiters get equal shares of the rate, so a small
  // write does not queue behind large ones. Throws on an interrupt.
  void admit_write(size_t size);

 private:
  const double min_rate_;
  std::atomic<double> pressure_ = 0;
  std::atomic<double> average_rate_ = 0;
  std::atomic<size_t> admitted_size_ = 0;  // Since the last set_pressure.
  std::atomic<int> waiter_count_ = 0;
};

}  // namespace walshift::storage
