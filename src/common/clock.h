#pragma once

#include <chrono>
#include <cstdint>
#include <ctime>

namespace walshift {

using namespace std::chrono_literals;

// Unlike std::chrono::steady_clock, it advances while the machine is suspended. Otherwise a primary
// would resume with a lease that has expired on the other nodes.
// NOLINTBEGIN(readability-identifier-naming): std::chrono prescribes the names.
struct MonotonicClock {
  using duration = std::chrono::nanoseconds;
  using rep = duration::rep;
  using period = duration::period;
  using time_point = std::chrono::time_point<MonotonicClock>;
  static constexpr bool is_steady = true;

  static time_point now() {
    timespec time{};
    ::clock_gettime(CLOCK_BOOTTIME, &time);
    return time_point(std::chrono::seconds(time.tv_sec) + duration(time.tv_nsec));
  }
};
// NOLINTEND(readability-identifier-naming)

// Timeouts and leases use the monotonic clock. State machines receive a TimePoint with each event.
using Duration = MonotonicClock::duration;
using TimePoint = MonotonicClock::time_point;
inline constexpr TimePoint kNoDeadline = TimePoint::max();

inline TimePoint get_monotonic_time() { return MonotonicClock::now(); }

inline TimePoint make_deadline(Duration timeout) { return get_monotonic_time() + timeout; }

// Microseconds since 2000-01-01 00:00 UTC, PostgreSQL's representation of timestamptz.
using WallTime = int64_t;
inline constexpr std::chrono::seconds kPostgresEpochOffset{946'684'800};

inline WallTime get_wall_time() {
  return (std::chrono::system_clock::now().time_since_epoch() - kPostgresEpochOffset) / 1us;
}

// Lags by up to 10 ms, and costs a fifth of get_wall_time.
inline WallTime get_coarse_wall_time() {
  timespec time{};
  ::clock_gettime(CLOCK_REALTIME_COARSE, &time);
  return (std::chrono::seconds(time.tv_sec) - kPostgresEpochOffset) / 1us + time.tv_nsec / 1000;
}

}  // namespace walshift
