#include "wal/sync_pacer.h"

#include <algorithm>
#include <array>

namespace walshift::wal {
namespace {

constexpr Duration kMinStallDuration = 30ms;
constexpr Duration kMaxInterval = 10ms;
constexpr int64_t kMinCycleSyncCount = 8;

// Pacing gains nothing unless the groups can grow, which takes many sessions.
constexpr uint64_t kMinBacklogGroupCount = 8;

// By the number of throttled cycles. Only a stall shows that the limit still applies, so pacing
// must end; it lasts long only after the disk has stalled at once each time that it ended.
constexpr auto kPacingDurations = std::to_array<Duration>({0s, 0s, 0s, 200ms, 1s, 30s});

// An abrupt end would stall every session for most of a refill period. So the longest pacing ends
// with a probe, which halves the interval in each step until a short stall shows the limit.
constexpr Duration kProbeDuration = 2s;
constexpr Duration kProbeStepDuration = 400ms;
constexpr Duration kMinProbeStallDuration = 10ms;
constexpr Duration kMaxProbeStallDuration = 45ms;

}  // namespace

Duration SyncPacer::update_paced_interval(TimePoint start_time, TimePoint end_time) {
  const Duration probe_age = start_time - (pacing_end_time_ - kProbeDuration);
  if (probe_age < 0s || kPacingDurations[throttled_cycle_count_] < kProbeDuration) {
    return interval_;
  }
  const Duration probe_interval = interval_ / (2 << (probe_age / kProbeStepDuration));
  if (end_time - start_time > kMaxProbeStallDuration) {
    pacing_end_time_ = end_time;  // The limit has changed, and the next cycle measures it.
  } else if (end_time - start_time >= kMinProbeStallDuration) {
    pacing_end_time_ = end_time + kPacingDurations.back();
    interval_ = std::min(kMaxInterval, 2 * probe_interval);
  }
  return probe_interval;
}

TimePoint SyncPacer::record_sync(TimePoint start_time, TimePoint end_time, Lsn flush_lsn,
                                 Lsn insert_lsn) {
  if (start_time < pacing_end_time_) {
    cycle_ = {end_time, insert_lsn};
    return start_time + update_paced_interval(start_time, end_time);
  }
  ++cycle_.sync_count;
  if (const Duration sync_duration = end_time - start_time; sync_duration >= kMinStallDuration) {
    const Duration cycle_duration = end_time - cycle_.start_time;
    // A truncation or a partly flushed backlog can leave flush_lsn before cycle_.start_lsn.
    const bool is_throttled =
        cycle_.sync_count >= kMinCycleSyncCount && 2 * sync_duration >= cycle_duration &&
        flush_lsn > cycle_.start_lsn &&
        insert_lsn - flush_lsn >=
            kMinBacklogGroupCount * (flush_lsn - cycle_.start_lsn) / (cycle_.sync_count - 1);
    throttled_cycle_count_ =
        is_throttled ? std::min(throttled_cycle_count_ + 1, kPacingDurations.size() - 1) : 0;
    pacing_end_time_ = end_time + kPacingDurations[throttled_cycle_count_];
    // Leaves a third of the measured rate to the row store.
    interval_ = std::min(kMaxInterval, cycle_duration * 3 / (2 * cycle_.sync_count));
    cycle_ = {end_time, insert_lsn};
  }
  return end_time;
}

}  // namespace walshift::wal
