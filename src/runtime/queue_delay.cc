#include "runtime/queue_delay.h"

#include <algorithm>

namespace walshift::runtime {
namespace {

constexpr Duration kAveragingTime = 32ms;

thread_local Duration thread_queue_delay{};

}  // namespace

void QueueDelayMeter::record_removal(size_t taken_count, size_t remaining_count, TimePoint now) {
  if (taken_count < pending_count_ && remaining_count > 0) {
    pending_count_ -= taken_count;
    return;
  }
  // A sample has the weight of its duration. One that began with an empty queue has no delay.
  const Duration duration = std::clamp(now - sample_start_time_, Duration(), kAveragingTime);
  delay_ += ((pending_count_ > 0 ? duration : Duration()) - delay_) * duration.count() /
            kAveragingTime.count();
  sample_start_time_ = now;
  pending_count_ = remaining_count;
}

// Not inlined, because the caller can change threads.
[[gnu::noinline]] Duration get_queue_delay() { return thread_queue_delay; }

void set_queue_delay(Duration delay) { thread_queue_delay = delay; }

}  // namespace walshift::runtime
