#pragma once

#include <functional>
#include <thread>

#include "common/clock.h"

namespace walshift::storage {

// Returns false if `condition` is still false after 30 s.
[[nodiscard]] inline bool wait_until(const std::function<bool()>& condition) {
  const TimePoint deadline = make_deadline(30s);
  while (!condition() && get_monotonic_time() < deadline) {
    std::this_thread::sleep_for(1ms);
  }
  return condition();
}

}  // namespace walshift::storage
