#pragma once

#include <functional>

#include "consensus/environment.h"
#include "consensus/member_state.h"
#include "consensus/quorum.h"

namespace walshift::consensus {

// What a node knows of the memberships and of each member. References to them stay valid.
class ClusterView {
 public:
  // The arguments must outlive the view.
  ClusterView(const Configuration& configuration, const Environment& environment);

  const Membership& get_logged_membership() const { return membership_; }
  Lsn get_membership_lsn() const { return membership_lsn_; }
  const Membership& get_announced_membership() const { return announced_membership_; }
  const std::vector<Membership>& get_divergent_memberships() const {
    return divergent_memberships_;
  }
  FormatVersion get_version() const { return cluster_version_; }
  bool is_only_voter() const;

  MemberStates& get_states() { return members_; }
  const MemberStates& get_states() const { return members_; }
  MemberState& get_member(NodeId id);

  // Reads the last membership and cluster version of the local log.
  void load_membership();
  void set_version(FormatVersion version) { cluster_version_ = version; }
  void set_announced_membership(const Membership& membership);
  // For a membership that a peer other than the primary has reported.
  void observe_membership(const Membership& membership, bool has_primary);

  // Returns whether this node and the peers that satisfy `predicate` are a quorum.
  template <typename Predicate>
  bool has_quorum(const Membership& membership, Quorum quorum, Predicate predicate) const {
    return is_quorum(membership, quorum, [&](NodeId id) {
      return id == configuration_.node_id || std::invoke(predicate, members_.at(id));
    });
  }

 private:
  const Configuration& configuration_;
  const Environment& environment_;
  MemberStates members_;          // Includes former members.
  Membership membership_;         // The last one in the local log. It defines the quorums.
  Lsn membership_lsn_ = kMaxLsn;  // The start of its record.
  Membership announced_membership_;
  // Others of the same version, from primaries of other terms. Any one of them may have committed.
  std::vector<Membership> divergent_memberships_;
  FormatVersion cluster_version_ = kFormatVersion1;
};

}  // namespace walshift::consensus
