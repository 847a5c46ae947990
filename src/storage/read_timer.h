#pragma once

#include "common/clock.h"

namespace walshift::storage {

// While it exists, this thread counts as reading a table file. Instances must not nest.
class ReadTimer {
 public:
  ReadTimer();
  ReadTimer(const ReadTimer&) = delete;
  ReadTimer& operator=(const ReadTimer&) = delete;
  ~ReadTimer();

  // For a thread with several active reads. kNoDeadline means that it has none.
  void set_start_time(TimePoint start_time);
};

// Returns when the oldest ReadTimer of the process was created, or kNoDeadline if there is none.
TimePoint get_oldest_read_start();

}  // namespace walshift::storage
