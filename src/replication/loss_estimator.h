#pragma once

#include <cmath>

#include "common/clock.h"
#include "consensus/link_quality.h"
#include "runtime/tcp_info.h"

namespace walshift::replication {

// Classifies the packet loss of what one TCP connection sends, from periodic samples of its
// counters (journal/bug-degraded-primary-keeps-role.md).
class LossEstimator {
 public:
  explicit LossEstimator(TimePoint now) : sampled_at_(now), last_loss_at_(now) {}

  void add_sample(runtime::SegmentCounts counts, TimePoint now) {
    // The counters wrap, and lost_count falls when a retransmission proves to be unnecessary.
    const auto lost_count = static_cast<int32_t>(counts.lost_count - counts_.lost_count);
    const double weight = std::exp(-1.0 * (now - sampled_at_) / kAveragingTime);
    recent_lost_count_ = weight * recent_lost_count_ + lost_count;
    recent_sent_count_ = weight * recent_sent_count_ + (counts.sent_count - counts_.sent_count);
    if (lost_count > 0) {
      record_loss(now);
    }
    counts_ = counts;
    sampled_at_ = now;
  }

  consensus::LinkQuality get_quality() const {
    using enum consensus::LinkQuality;
    if (burst_count_ >= kMinBurstCount &&
        recent_lost_count_ >= std::max(kMinLostCount, kMinLossRatio * recent_sent_count_)) {
      return kLossy;
    }
    return sampled_at_ - last_loss_at_ >= kLosslessDuration ? kLossless : kUnknown;
  }

 private:
  // One outage causes several retransmissions, but ends the connection unless it is shorter than
  // this. A link is lossy only if such bursts recur.
  static constexpr Duration kBurstDuration = 2s;
  static constexpr uint64_t kMinBurstCount = 3;
  static constexpr Duration kAveragingTime = 10s;
  static constexpr double kMinLostCount = 1.5;
  static constexpr double kMinLossRatio = 0.01;
  // An idle link carries 200 keepalives in this time.
  static constexpr Duration kLosslessDuration = 60s;

  void record_loss(TimePoint now) {
    if (now - last_loss_at_ > kAveragingTime) {
      burst_count_ = 0;
    }
    if (now >= burst_end_) {
      ++burst_count_;
      burst_end_ = now + kBurstDuration;
    }
    last_loss_at_ = now;
  }

  runtime::SegmentCounts counts_;
  uint64_t burst_count_ = 0;
  TimePoint burst_end_;
  TimePoint sampled_at_;
  TimePoint last_loss_at_;
  double recent_lost_count_ = 0;
  double recent_sent_count_ = 0;
};

}  // namespace walshift::replication
