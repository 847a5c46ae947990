#include "cli/polling.h"

#include <fmt/format.h>

#include <thread>

namespace walshift::cli {

constexpr Duration kPollInterval = 25ms;
constexpr Duration kProgressInterval = 5s;

bool wait_until(const std::function<bool()>& condition, const std::string& description,
                TimePoint deadline) {
  TimePoint progress_time = make_deadline(kProgressInterval);
  while (!condition()) {
    if (get_monotonic_time() > deadline) {
      return false;
    }
    if (get_monotonic_time() > progress_time) {
      fmt::print(stderr, "Waiting for {}...\n", description);
      progress_time = make_deadline(kProgressInterval);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

}  // namespace walshift::cli
