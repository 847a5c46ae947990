// Membership changes. A membership takes effect on each node when its log has the record, committed
// or not, and the primary appends the next one only after the previous one has committed.

#include "consensus/consensus.h"

namespace walshift::consensus {

std::vector<Member> Consensus::list_contacts() const {
  std::vector<Member> contacts = cluster_.get_announced_membership().members;
  const auto add_contact = [&](const Member& member) {
    if (std::ranges::count(contacts, member.id, &Member::id) == 0) {
      contacts.push_back(member);
    }
  };
  add_contact(get_own_member());
  if (primary_id_ == kNoNode) {
    std::ranges::for_each(cluster_.get_logged_membership().members, add_contact);
    std::ranges::for_each(disk_.list_unconfirmed_members(), add_contact);
  } else if (!is_primary()) {
    add_contact(followed_primary_);
  }
  return contacts;
}

void Consensus::append_membership(const Membership& membership, TimePoint now) {
  environment_.append_membership(state_.term,
                                 encode_membership(membership, cluster_.get_version()));
  cluster_.load_membership();
  cluster_.set_announced_membership(cluster_.get_logged_membership());
  // The members that granted the current lease need not be a quorum of this membership.
  lease_expiry_ = kNever;
  evaluate_quorum(now);
}

// An earlier primary's uncommitted membership could otherwise still be elected beside the next one.
bool Consensus::can_append_membership(TimePoint now) const {
  return is_primary() && !transfer_ && is_commit_current(now) && is_membership_committed() &&
         cluster_.get_logged_membership().has_voter(configuration_.node_id);
}

bool Consensus::can_change_membership(TimePoint now) const {
  return can_append_membership(now) && !cluster_.get_logged_membership().is_joint();
}

void Consensus::add_member(const Member& member, TimePoint now) {
  const Membership next = cluster_.get_logged_membership().add_learner(member);
  check_cluster_version(next);
  cluster_.get_member(member.id).progress = {.acknowledged_at = now, .sampled_at = now};
  append_membership(next, now);
}

void Consensus::remove_member(NodeId id, TimePoint now) {
  const std::string& name = cluster_.get_logged_membership().find_member(id)->name;
  if (id == configuration_.node_id) {
    throw Error(sql_state::kObjectInUse, "cannot remove member \"{}\": it is the primary", name)
        .with_hint("Switch over to another node first.");
  }
  const Membership next = cluster_.get_logged_membership().begin_removal(id);
  get_membership_policy(now).check_change(next, fmt::format("remove member \"{}\"", name));
  append_membership(next, now);
}

void Consensus::alter_member(NodeId id, const MemberChange& change, TimePoint now) {
  const std::string& name = cluster_.get_logged_membership().find_member(id)->name;
  if (id == configuration_.node_id && change.is_voting == false) {
    throw Error(sql_state::kObjectInUse, "cannot make member \"{}\" a non-voter: it is the primary",
                name)
        .with_hint("Switch over to another node first.");
  }
  const Membership next = cluster_.get_logged_membership().begin_change(id, change);
  if (next.members != cluster_.get_logged_membership().members) {
    check_cluster_version(next);
    get_membership_policy(now).check_change(next, fmt::format("alter member \"{}\"", name));
    append_membership(next, now);
  }
}

void Consensus::check_cluster_version(const Membership& next) const {
  if (cluster_.get_version() < next.get_required_version()) {
    throw Error(
        sql_state::kObjectNotInPrerequisiteState,
        "zones, priorities and non-voters need cluster version {}, but the cluster has version {}",
        next.get_required_version(), cluster_.get_version())
        .with_hint("Upgrade and start every member, or remove those that are lost.");
  }
}

MembershipPolicy Consensus::get_membership_policy(TimePoint now) const {
  return {.membership = cluster_.get_logged_membership(),
          .states = cluster_.get_states(),
          .primary_id = configuration_.node_id,
          .is_primary_disk_full = environment_.is_disk_full(),
          .heartbeat_interval = configuration_.heartbeat_interval,
          .demotion_timeout = configuration_.demotion_timeout,
          .responsive_since = now - get_lease_duration(),
          .now = now};
}

void Consensus::continue_membership_change(TimePoint now) {
  const MembershipPolicy policy = get_membership_policy(now);
  for (auto& [id, member] : cluster_.get_states()) {
    Duration& duration = member.progress.absence_duration;
    duration = member.is_responsive_voter(policy.responsive_since)
                   ? 0s
                   : duration + configuration_.heartbeat_interval;
  }
  if (!can_append_membership(now)) {
    return;
  }
  std::optional<Membership> next = cluster_.get_logged_membership().is_joint()
                                       ? cluster_.get_logged_membership().finish_change()
                                       : policy.find_promotion();
  if (!next && cluster_.get_version() >= kFormatVersion4) {
    next = policy.find_demotion();
  }
  if (next) {
    append_membership(*next, now);
  }
}

// Like a membership, the version takes effect when it is appended: any log that has a later record
// has this one. A removed node counts while it is connected, so that it can learn of its removal.
void Consensus::raise_cluster_version() {
  FormatVersion version = kNewestFormatVersion;
  for (const auto& [id, peer] : cluster_.get_states()) {
    if (peer.is_connected) {
      version = std::min(version, peer.version);
    } else if (id != configuration_.node_id &&
               cluster_.get_logged_membership().find_member(id) != nullptr &&
               !cluster_.get_logged_membership().has_non_voter(id)) {
      version = kOldestPeerVersion;
    }
  }
  // The first record cannot wait for an absent member. No older binary reads a file with zones.
  version = std::max(version, cluster_.get_logged_membership().get_required_version());
  if (version > cluster_.get_version() && !transfer_) {
    environment_.append_cluster_version(state_.term, version);
    cluster_.set_version(version);
  }
}

void Consensus::process_message(MemberState& sender, const Removal& /*removal*/, TimePoint now) {
  // While a primary counts this node as a voter, another sender has the log of another history.
  if (primary_id_ != kNoNode && sender.id != primary_id_ &&
      cluster_.get_announced_membership().has_voter(configuration_.node_id)) {
    return;
  }
  step_down(now);
  primary_id_ = kNoNode;
  is_removed_ = true;
  disk_.stop_voting();
  timer_deadline_ = kNoDeadline;
}

}  // namespace walshift::consensus
