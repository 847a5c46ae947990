#include "consensus/cluster_view.h"

#include <algorithm>

namespace walshift::consensus {

ClusterView::ClusterView(const Configuration& configuration, const Environment& environment)
    : configuration_(configuration), environment_(environment) {
  load_membership();
  set_announced_membership(make_initial_membership(configuration_.initial_members));
  observe_membership(membership_, /*has_primary=*/false);
}

MemberState& ClusterView::get_member(NodeId id) {
  MemberState& member = members_[id];
  member.id = id;
  return member;
}

void ClusterView::load_membership() {
  const wal::TermHistory history = environment_.get_term_history();
  cluster_version_ = history.get_cluster_version();
  if (history.get_memberships().empty()) {
    membership_ = make_initial_membership(configuration_.initial_members);
    membership_lsn_ = kMaxLsn;
  } else {
    membership_ = decode_membership(history.get_memberships().back().payload);
    membership_lsn_ = history.get_memberships().back().start_lsn;
  }
  for (const Member& member : membership_.members) {
    get_member(member.id);
  }
}

bool ClusterView::is_only_voter() const {
  return has_quorum(membership_, Quorum::kUnanimous, [](const MemberState&) { return false; });
}

void ClusterView::set_announced_membership(const Membership& membership) {
  if (membership != announced_membership_) {
    announced_membership_ = membership;
    divergent_memberships_.clear();
    for (const Member& member : membership.members) {
      get_member(member.id);
    }
  }
}

// A membership from before this node's addition is older than its configuration file.
void ClusterView::observe_membership(const Membership& membership, bool has_primary) {
  if (!has_primary && membership.version > announced_membership_.version &&
      membership.highest_id >= configuration_.node_id) {
    set_announced_membership(membership);
  } else if (membership.version == announced_membership_.version && membership.version > 0 &&
             membership != announced_membership_ &&
             std::ranges::count(divergent_memberships_, membership) == 0) {
    divergent_memberships_.push_back(membership);
    for (const Member& member : membership.members) {
      get_member(member.id);
    }
  }
}

}  // namespace walshift::consensus
