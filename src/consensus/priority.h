#pragma once

#include "consensus/messages.h"

namespace walshift::consensus {

// Returns whether the member `id` stands for election before `other_id`: by priority, then by id.
bool stands_earlier(const Membership& membership, NodeId id, NodeId other_id);

// Decides when a standby asks a primary of lower priority for its role. Reads no clock.
class PriorityClaim {
 public:
  explicit PriorityClaim(TimePoint start_time) : earliest_time_(start_time + kStartDelay) {}

  // Whatever took the role from this node, such as its disk or an operator, may still apply.
  void record_step_down(bool has_resigned, TimePoint now);

  // Call it at each heartbeat. `is_fit` tells whether the standby `id` could lead without a pause.
  bool should_request(const Membership& membership, NodeId id, NodeId primary_id, bool is_fit,
                      TimePoint now);

 private:
  static constexpr Duration kStartDelay = 5s;  // A process that keeps crashing never leads.
  static constexpr Duration kReturnDelay = 60s;
  static constexpr Duration kMaxReturnDelay = 1h;
  static constexpr Duration kRetryDelay = 10s;
  // For how long the standby must be fit. Each voter that stands earlier gets as long a lead.
  static constexpr Duration kStepDuration = 1s;

  TimePoint earliest_time_;
  Duration return_delay_{};
  TimePoint fit_since_ = kNoDeadline;
};

}  // namespace walshift::consensus
