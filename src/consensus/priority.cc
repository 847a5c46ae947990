#include "consensus/priority.h"

namespace walshift::consensus {
namespace {

int32_t get_priority(const Membership& membership, NodeId id) {
  const Member* member = membership.find_member(id);
  return member == nullptr ? kDefaultPriority : member->priority;
}

}  // namespace

bool stands_earlier(const Membership& membership, NodeId id, NodeId other_id) {
  return std::pair(-get_priority(membership, id), id) <
         std::pair(-get_priority(membership, other_id), other_id);
}

// A standby cannot detect every fault that makes a primary resign, and each attempt stops writes.
void PriorityClaim::record_step_down(bool has_resigned, TimePoint now) {
  const bool has_claim_failed = has_resigned && now < earliest_time_ + kReturnDelay;
  return_delay_ = has_claim_failed ? std::clamp(2 * return_delay_, kReturnDelay, kMaxReturnDelay)
                                   : kReturnDelay;
  earliest_time_ = now + return_delay_;
}

bool PriorityClaim::should_request(const Membership& membership, NodeId id, NodeId primary_id,
                                   bool is_fit, TimePoint now) {
  if (!is_fit || now < earliest_time_ || !membership.has_voter(id) ||
      get_priority(membership, id) <= get_priority(membership, primary_id)) {
    fit_since_ = kNoDeadline;
    return false;
  }
  fit_since_ = std::min(fit_since_, now);
  const auto rank = std::ranges::count_if(membership.members, [&](const Member& member) {
    return member.has_vote() && stands_earlier(membership, member.id, id);
  });
  const TimePoint request_time = fit_since_ + (rank + 1) * kStepDuration;
  // Each request makes the primary hold back new transactions, so a failing transfer is rare.
  if (now >= request_time + kStepDuration) {
    earliest_time_ = now + kRetryDelay;
  }
  return now >= request_time;
}

}  // namespace walshift::consensus
