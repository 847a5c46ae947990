#pragma once

#include <cstdint>

#include "common/clock.h"
#include "common/mutex.h"

namespace walshift::cli {

// Reports the progress of a copy on standard error: in place on a terminal, and otherwise as
// occasional lines. Thread-safe.
class ProgressBar {
 public:
  // `total_size` may be an estimate.
  explicit ProgressBar(uint64_t total_size);
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  ~ProgressBar();

  void add_bytes(uint64_t size);

 private:
  void print_bar(bool is_last) const;

  const bool is_terminal_;
  const uint64_t total_size_;
  Mutex mutex_;  // For add_bytes.
  uint64_t copied_size_ = 0;
  TimePoint printed_at_ = get_monotonic_time();
};

}  // namespace walshift::cli
