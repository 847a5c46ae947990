#include "runtime/cpu_pressure.h"

#include <algorithm>
#include <atomic>

namespace walshift::runtime {
namespace {

// From a pressure of 1 to 0.
constexpr Duration kDecayTime = 24ms;
constexpr int64_t kDecayTimePerDelay = kDecayTime / (kFullPressureDelay - kMinPressureDelay);
// A longer delay keeps the pressure at 1 between two reports.
constexpr Duration kMaxDecayTime = 40ms;
// Smaller increases are skipped, so that the threads rarely write the cache line.
constexpr Duration kResolution = 1ms;

std::atomic<TimePoint> pressure_end_time;

}  // namespace

void report_queue_delay(Duration queue_delay, TimePoint now) {
  if (queue_delay <= kMinPressureDelay) {
    return;
  }
  const TimePoint end_time =
      now + std::min((queue_delay - kMinPressureDelay) * kDecayTimePerDelay, kMaxDecayTime);
  // The next report corrects a race between two event loops.
  if (end_time > pressure_end_time.load(std::memory_order_relaxed) + kResolution) {
    pressure_end_time.store(end_time, std::memory_order_relaxed);
  }
}

double get_cpu_pressure(TimePoint now) {
  const std::chrono::duration<double> remaining_time =
      pressure_end_time.load(std::memory_order_relaxed) - now;
  return std::clamp(remaining_time / kDecayTime, 0.0, 1.0);
}

}  // namespace walshift::runtime
