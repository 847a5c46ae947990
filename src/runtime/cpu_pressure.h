#pragma once

#include "common/clock.h"

namespace walshift::runtime {

// The CPU pressure of the process tells for how long its transactions wait for a thread. It is 0 up
// to kMinPressureDelay, and 1 from kFullPressureDelay. Both functions are thread-safe.

inline constexpr Duration kMinPressureDelay = 300us;
inline constexpr Duration kFullPressureDelay = 800us;

// Raises the pressure to that of an event loop's average `queue_delay`. It falls by itself, to 0
// within 40 ms.
void report_queue_delay(Duration queue_delay, TimePoint now);

double get_cpu_pressure(TimePoint now);

}  // namespace walshift::runtime
