#pragma once

#include <algorithm>
#include <deque>

#include "consensus/messages.h"

namespace walshift::replication {

// Estimates for how much of the time the process cannot run, from the delays of an idle thread's
// wakeups (journal/primary-resignation.md).
class StarvationDetector {
 public:
  // One sleep of that thread.
  struct Sample {
    Duration duration{};  // Includes `delay`.
    Duration delay{};
    Duration cpu_time{};  // Of the whole process.
    // The quota that the process has exhausted, or 0. A core can still have some of it left for the
    // idle thread, which then sees no delay.
    uint32_t exhausted_quota_millicores = 0;
  };

  void add_sample(Sample sample) {
    sample.duration = std::min(sample.duration, kMaxSampleDuration);
    samples_.push_back(sample);
    total_duration_ += sample.duration;
    while (total_duration_ - samples_.front().duration >= kWindowDuration) {
      total_duration_ -= samples_.front().duration;
      samples_.pop_front();
    }
  }

  consensus::CpuLoad get_load() const {
    Duration delayed_duration{};
    int delayed_count = 0;
    // The use since the first delay is what the host allows. The earlier use may have been higher.
    Duration recent_duration{};
    Duration recent_cpu_time{};
    // Even if the use is bursty and below the quota on average, an equal quota would be no better.
    uint32_t quota_millicores = 0;
    for (const Sample& sample : samples_) {
      quota_millicores = std::max(quota_millicores, sample.exhausted_quota_millicores);
      if (sample.delay >= kMinDelay || sample.exhausted_quota_millicores > 0) {
        delayed_duration += sample.duration;
        ++delayed_count;
      }
      if (delayed_count > 0) {
        recent_duration += sample.duration;
        recent_cpu_time += sample.cpu_time;
      }
    }
    if (delayed_count == 0) {
      return {};
    }
    const auto percent =
        static_cast<uint32_t>(100 * delayed_duration / std::max(total_duration_, kWindowDuration));
    return {.is_starved = percent >= kMinDelayPercent && delayed_count >= kMinDelayedCount,
            .delay_percent = percent,
            .used_millicores = std::max(
                quota_millicores, static_cast<uint32_t>(1000 * recent_cpu_time / recent_duration))};
  }

 private:
  static constexpr Duration kWindowDuration = 6s;
  // Above the time slices for which a thread waits on a busy host.
  static constexpr Duration kMinDelay = 20ms;
  static constexpr uint32_t kMinDelayPercent = 45;
  // With these two, a few pauses are no starvation, however long they are.
  static constexpr int kMinDelayedCount = 5;
  static constexpr Duration kMaxSampleDuration = 1s;

  std::deque<Sample> samples_;
  Duration total_duration_{};
};

}  // namespace walshift::replication
