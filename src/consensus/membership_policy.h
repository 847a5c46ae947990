#pragma once

#include "consensus/member_state.h"

namespace walshift::consensus {

// Decides which changes of `membership`, which is not joint, the primary may and should begin. It
// is a view, which must not outlive the event that created it.
struct MembershipPolicy {
  const Membership& membership;
  const MemberStates& states;
  NodeId primary_id;
  bool is_primary_disk_full;
  Duration heartbeat_interval;
  Duration demotion_timeout;
  TimePoint responsive_since;  // A voter whose last acknowledgment is older counts as absent.
  TimePoint now;

  // Throws 55000 unless the cluster stays available during and after the operator's change `next`.
  // `action` is for the message, as in `remove member "node2"`.
  void check_change(const Membership& next, std::string_view action) const;

  // These return a change that the primary begins by itself, if one is due.
  std::optional<Membership> find_promotion() const;
  std::optional<Membership> find_demotion() const;

 private:
  bool is_available(const Membership& next) const;
  bool has_caught_up(const MemberState& peer) const;
};

}  // namespace walshift::consensus
