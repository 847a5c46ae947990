#pragma once

#include "consensus/member_state.h"

namespace walshift::consensus {

// Decides which WAL streams a commit may depend on, as the node `own_id` sees the cluster. It is a
// view, which must not outlive the event that created it.
struct Topology {
  const Membership& membership;
  const MemberStates& states;
  NodeId own_id;
  NodeId primary_id;

  // Returns the configured upstream of this node if it may stream from there, or else kNoNode.
  NodeId find_cascade_source() const;

  // Returns how many of the nodes that stream WAL from this one a commit needs, or SIZE_MAX if it
  // may need all of them. Only those for which is_counted_receiver holds are counted.
  size_t count_required_receivers() const;
  bool is_counted_receiver(NodeId id) const;

 private:
  const Member* find_upstream(const Member& member) const;
  bool is_direct(const Member& member) const;
  bool is_remote_voter(const Member& member) const;
  bool can_commit_without(NodeId upstream_id) const;
};

}  // namespace walshift::consensus
