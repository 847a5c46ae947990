#pragma once

#include <chrono>
#include <cstdint>

namespace walshift {

using namespace std::chrono_literals;

// Timeouts and leases use the monotonic clock. State machines receive a TimePoint with each event.
using Duration = std::chrono::steady_clock::duration;
using TimePoint = std::chrono::steady_clock::time_point;
inline constexpr TimePoint kNoDeadline = TimePoint::max();

inline TimePoint get_monotonic_time() { return std::chrono::steady_clock::now(); }

inline TimePoint make_deadline(Duration timeout) { return get_monotonic_time() + timeout; }

// Microseconds since 2000-01-01 00:00 UTC, PostgreSQL's representation of timestamptz.
using WallTime = int64_t;
inline constexpr std::chrono::seconds kPostgresEpochOffset{946'684'800};

inline WallTime get_wall_time() {
  return (std::chrono::system_clock::now().time_since_epoch() - kPostgresEpochOffset) / 1us;
}

}  // namespace walshift
