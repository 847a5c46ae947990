#pragma once

#include <cstddef>

#include "common/clock.h"

namespace walshift::runtime {

// The moving average of the time that a job spends in a FIFO queue. It follows one job at a time,
// so that no submission reads the clock. Not thread-safe.
class QueueDelayMeter {
 public:
  // Records that `taken_count` jobs have left the queue, and `remaining_count` are in it.
  void record_removal(size_t taken_count, size_t remaining_count, TimePoint now);

  Duration get_delay() const { return delay_; }

 private:
  Duration delay_{};
  TimePoint sample_start_time_;
  size_t pending_count_ = 0;  // The jobs of the sample that are still queued.
};

// Returns the recent queue delay of transactions on the calling coroutine's event loop. It is zero
// on a plain thread.
Duration get_queue_delay();

// For a thread of an event loop.
void set_queue_delay(Duration delay);

}  // namespace walshift::runtime
