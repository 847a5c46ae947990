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
  return has_quorum(membership_, get_unanimous_quorum, [](const MemberState&) { return false; });
}

void Consensus::set_announced_membership(const Membership& membership) {
  if (membership != announced_membership_) {
    announced_membership_ = membership;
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
  if (!is_available(next, now)) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "cannot remove member \"{}\": the remaining responsive voters are not a majority, "
                "or lag or have full disks",
                name)
        .with_hint("Start or repair the other members, or remove them first.");
  }
  append_membership(next, now);
}

// Returns whether the responsive voters can commit `membership` and elect a primary after it.
bool Consensus::is_available(const Membership& membership, TimePoint now) const {
  const auto is_current = [&](const MemberState& peer) {
    // is_lagging outlasts the lag itself.
    const MemberState::Progress& progress = peer.progress;
    return peer.is_responsive_voter(now - get_lease_duration()) &&
           (!progress.is_lagging ||
            progress.acknowledgment.flush_position.lsn >= progress.sampled_lsn ||
            now - progress.sampled_at <= 2 * configuration_.heartbeat_interval);
  };
  // A voter with a full disk has reserved space for the change itself, such as its own removal.
  const auto can_stay_current = [&](const MemberState& peer) {
    return is_current(peer) && !peer.progress.acknowledgment.has_full_disk;
  };
  // Replicas fill together, and the change is then not what stops the writes.
  const bool is_cluster_full =
      environment_.is_disk_full() && !has_quorum(membership_, get_commit_quorum, can_stay_current);
  const Membership result = membership.finish_change();
  return has_quorum(membership, get_commit_quorum, is_current) &&
         (is_cluster_full || has_quorum(result, get_commit_quorum, can_stay_current)) &&
         has_responsive_quorum(result, get_election_quorum, now);
}

void Consensus::continue_membership_change(TimePoint now) {
  if (!can_append_membership(now)) {
    return;
  }
  if (membership_.is_joint()) {
    append_membership(membership_.finish_change(), now);
    return;
  }
  for (const Member& member : membership_.members) {
    const MemberState& learner = get_member(member.id);
    const MemberState::Progress& progress = learner.progress;
    if (member.state == VotingState::kLearner &&
        learner.is_responsive_voter(now - get_lease_duration()) &&
        progress.acknowledgment.flush_position.lsn >= progress.sampled_lsn &&
        now - progress.sampled_at <= 2 * configuration_.heartbeat_interval) {
      if (const Membership next = membership_.begin_promotion(member.id); is_available(next, now)) {
        append_membership(next, now);
      }
      return;
    }
  }
}

// Like a membership, the version takes effect when it is appended: any log that has a later record
// has this one. A removed node counts while it is connected, so that it can learn of its removal.
void Consensus::raise_cluster_version() {
  FormatVersion version = kNewestFormatVersion;
  for (const auto& [id, peer] : members_) {
    if (peer.is_connected) {
      version = std::min(version, peer.version);
    } else if (id != configuration_.node_id && membership_.find_member(id) != nullptr) {
      return;
    }
  }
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
