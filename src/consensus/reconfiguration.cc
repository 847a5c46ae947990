// Membership changes. A membership takes effect on each node when its log has the record, committed
// or not, and the primary appends the next one only after the previous one has committed.

#include "consensus/consensus.h"

namespace walshift::consensus {

void Consensus::load_membership() {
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

bool Consensus::is_only_voter() const {
  return has_quorum(membership_, Quorum::kUnanimous, [](const MemberState&) { return false; });
}

void Consensus::set_announced_membership(const Membership& membership) {
  if (membership != announced_membership_) {
    announced_membership_ = membership;
    divergent_memberships_.clear();
    for (const Member& member : membership.members) {
      get_member(member.id);
    }
  }
}

// A membership from before this node's addition is older than its configuration file.
void Consensus::observe_membership(const Membership& membership) {
  if (primary_id_ == kNoNode && membership.version > announced_membership_.version &&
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

std::vector<Member> Consensus::list_contacts() const {
  std::vector<Member> contacts = announced_membership_.members;
  const auto add_contact = [&](const Member& member) {
    if (std::ranges::count(contacts, member.id, &Member::id) == 0) {
      contacts.push_back(member);
    }
  };
  add_contact(get_own_member());
  if (primary_id_ == kNoNode) {
    std::ranges::for_each(membership_.members, add_contact);
    std::ranges::for_each(list_unconfirmed_members(), add_contact);
  } else if (!is_primary()) {
    add_contact(followed_primary_);
  }
  return contacts;
}

void Consensus::append_membership(const Membership& membership, TimePoint now) {
  environment_.append_membership(state_.term, encode_membership(membership, cluster_version_));
  load_membership();
  set_announced_membership(membership_);
  // The members that granted the current lease need not be a quorum of this membership.
  lease_expiry_ = kNever;
  evaluate_quorum(now);
}

// An earlier primary's uncommitted membership could otherwise still be elected beside the next one.
bool Consensus::can_append_membership(TimePoint now) const {
  return is_primary() && !transfer_ && is_commit_current(now) && is_membership_committed() &&
         membership_.has_voter(configuration_.node_id);
}

bool Consensus::can_change_membership(TimePoint now) const {
  return can_append_membership(now) && !membership_.is_joint();
}

void Consensus::add_member(const Member& member, TimePoint now) {
  const Membership next = membership_.add_learner(member);
  check_cluster_version(next);
  get_member(member.id).progress = {.acknowledged_at = now, .sampled_at = now};
  append_membership(next, now);
}

void Consensus::remove_member(NodeId id, TimePoint now) {
  const std::string& name = membership_.find_member(id)->name;
  if (id == configuration_.node_id) {
    throw Error(sql_state::kObjectInUse, "cannot remove member \"{}\": it is the primary", name)
        .with_hint("Switch over to another node first.");
  }
  const Membership next = membership_.begin_removal(id);
  get_membership_policy(now).check_change(next, fmt::format("remove member \"{}\"", name));
  append_membership(next, now);
}

void Consensus::alter_member(NodeId id, const MemberChange& change, TimePoint now) {
  const std::string& name = membership_.find_member(id)->name;
  if (id == configuration_.node_id && change.is_voting == false) {
    throw Error(sql_state::kObjectInUse, "cannot make member \"{}\" a non-voter: it is the primary",
                name)
        .with_hint("Switch over to another node first.");
  }
  const Membership next = membership_.begin_change(id, change);
  if (next.members != membership_.members) {
    check_cluster_version(next);
    get_membership_policy(now).check_change(next, fmt::format("alter member \"{}\"", name));
    append_membership(next, now);
  }
}

void Consensus::check_cluster_version(const Membership& next) const {
  if (cluster_version_ < next.get_required_version()) {
    throw Error(
        sql_state::kObjectNotInPrerequisiteState,
        "zones, priorities and non-voters need cluster version {}, but the cluster has version {}",
        next.get_required_version(), cluster_version_)
        .with_hint("Upgrade and start every member, or remove those that are lost.");
  }
}

MembershipPolicy Consensus::get_membership_policy(TimePoint now) const {
  return {.membership = membership_,
          .states = members_,
          .primary_id = configuration_.node_id,
          .is_primary_disk_full = environment_.is_disk_full(),
          .heartbeat_interval = configuration_.heartbeat_interval,
          .demotion_timeout = configuration_.demotion_timeout,
          .responsive_since = now - get_lease_duration(),
          .now = now};
}

void Consensus::continue_membership_change(TimePoint now) {
  const MembershipPolicy policy = get_membership_policy(now);
  for (auto& [id, member] : members_) {
    Duration& duration = member.progress.absence_duration;
    duration = member.is_responsive_voter(policy.responsive_since)
                   ? 0s
                   : duration + configuration_.heartbeat_interval;
  }
  if (!can_append_membership(now)) {
    return;
  }
  std::optional<Membership> next =
      membership_.is_joint() ? membership_.finish_change() : policy.find_promotion();
  if (!next && cluster_version_ >= kFormatVersion4) {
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
  for (const auto& [id, peer] : members_) {
    if (peer.is_connected) {
      version = std::min(version, peer.version);
    } else if (id != configuration_.node_id && membership_.find_member(id) != nullptr &&
               !membership_.has_non_voter(id)) {
      version = kOldestPeerVersion;
    }
  }
  // The first record cannot wait for an absent member. No older binary reads a file with zones.
  version = std::max(version, membership_.get_required_version());
  if (version > cluster_version_ && !transfer_) {
    environment_.append_cluster_version(state_.term, version);
    cluster_version_ = version;
  }
}

void Consensus::process_message(MemberState& sender, const Removal& /*removal*/, TimePoint now) {
  // While a primary counts this node as a voter, another sender has the log of another history.
  if (primary_id_ != kNoNode && sender.id != primary_id_ &&
      announced_membership_.has_voter(configuration_.node_id)) {
    return;
  }
  step_down(now);
  primary_id_ = kNoNode;
  is_removed_ = true;
  is_voter_ = is_provisional_voter_ = false;
  timer_deadline_ = kNoDeadline;
}

}  // namespace walshift::consensus
