#include "consensus/consensus.h"

#include <algorithm>

#include "common/check.h"
#include "consensus/validation.h"

namespace walshift::consensus {

Consensus::Consensus(Configuration configuration, Environment& environment,
                     BootScopedState& boot_state, DurableState state, Lsn commit_lsn, TimePoint now)
    : configuration_(std::move(configuration)),
      environment_(environment),
      boot_state_(boot_state),
      random_(configuration_.random_seed),
      state_(state),
      saved_state_(state),
      disk_(configuration_, environment, boot_state, state_, cluster_, now),
      commit_lsn_(commit_lsn),
      timer_deadline_(now),
      priority_claim_(now) {
  WALSHIFT_CHECK(configuration_.election_timeout >= get_lease_duration());
  compare_disk_with_boot_state();
  if (state_.has_unrelated_log) {
    stop_for_unrelated_log();
  }
  if (state_.term > 0 && (cluster_.get_logged_membership().members.size() > 1 ||
                          !cluster_.get_logged_membership().removed_ids.empty())) {
    // The previous process may have granted a lease just before it ended, even to a removed node.
    granted_lease_expiry_ = primary_timeout_at_ = now + get_lease_duration();
  }
}

void Consensus::handle_message(NodeId sender_id, const Message& message, TimePoint now) {
  validate_message(sender_id, message);
  expire_save_deferral(now);
  if (const auto* probe = std::get_if<Probe>(&message);
      probe != nullptr && state_.has_unrelated_log) {
    // Members without a BootScopedState wait for every voter. This is the reply of an empty disk.
    send_message(sender_id, ProbeReply{.probe_sent_at = probe->sent_at,
                                       .term = 1,
                                       .is_recovering = true,
                                       .membership = cluster_.get_announced_membership()});
  }
  if (is_removed_ || state_.has_unrelated_log) {
    return;
  }
  if (!is_primary()) {
    cluster_.load_membership();  // A stream may have extended the log.
  }
  // A primary that was elected during its own removal must still be able to transfer leadership.
  if (is_membership_committed() && cluster_.get_logged_membership().has_removed(sender_id) &&
      sender_id != primary_id_ && !std::holds_alternative<Removal>(message)) {
    send_message(sender_id, Removal{});
    return;
  }
  MemberState& sender = cluster_.get_member(sender_id);
  std::visit([&](const auto& alternative) { process_message(sender, alternative, now); }, message);
}

void Consensus::handle_connection_change(NodeId peer_id, bool is_connected, TimePoint now) {
  cluster_.get_member(peer_id).is_connected = is_connected;
  if (is_connected) {
    send_message(peer_id, Probe{now});
  } else if (peer_id == primary_id_ && disk_.is_voter()) {
    // The primary's process has probably ended, so wait only as long as its lease requires.
    primary_timeout_at_ = granted_lease_expiry_;
    schedule_election(now);
  }
}

void Consensus::handle_flush(TimePoint now) {
  if (is_primary()) {
    evaluate_quorum(now);
  } else if (primary_id_ != kNoNode) {
    send_acknowledgment();
  }
}

void Consensus::handle_timer(TimePoint now) {
  expire_save_deferral(now);
  if (state_.is_primary_forced) {
    continue_forced_start(now);
  }
  if (now < timer_deadline_) {
    return;
  }
  if (is_primary()) {
    run_primary_timer(now);
    return;
  }
  if (now >= primary_timeout_at_ &&
      (forwarder_id_ == kNoNode || now >= forwarded_at_ + configuration_.election_timeout)) {
    primary_id_ = kNoNode;
  }
  cluster_.load_membership();
  if (now < survivor_election_deadline_) {
    // A voter refuses the request for a lease's duration after its start.
    broadcast_message(
        VoteRequest{state_.term, VoteKind::kSurvivorVote, now, environment_.get_insert_position()});
  }
  if (disk_.is_voter()) {
    start_pre_vote(now);
  } else {
    timer_deadline_ = now + configuration_.heartbeat_interval;
    broadcast_message(Probe{now});
    for (const Member& member : disk_.list_unconfirmed_members()) {
      send_message(member.id, Probe{now});
    }
    if (disk_.is_provisional_voter() && now >= primary_timeout_at_) {
      start_pre_vote(now);
    }
    try_become_voter(now);
  }
}

void Consensus::advance_commit_lsn(Lsn commit_lsn) {
  if (commit_lsn > commit_lsn_) {
    boot_state_.commit_lsn = commit_lsn_ = commit_lsn;
    environment_.publish_commit_lsn(commit_lsn);
  }
}

const Member& Consensus::get_own_member() const {
  return *std::ranges::find(configuration_.initial_members, configuration_.node_id, &Member::id);
}

bool Consensus::has_responsive_quorum(const Membership& membership, Quorum quorum,
                                      TimePoint now) const {
  return cluster_.has_quorum(membership, quorum, [&](const MemberState& peer) {
    return peer.is_responsive_voter(now - get_lease_duration());
  });
}

void Consensus::save_state() {
  if (state_ != saved_state_) {
    environment_.save_state(state_);
    saved_state_ = state_;
  }
  boot_state_.term = state_.term;
  boot_state_.voted_for = state_.voted_for;
}

// Saving here makes every promise durable before it leaves, with one sync for a term and its vote.
void Consensus::send_message(NodeId recipient_id, Message message) {
  if (saving_deferred_until_ && state_ != saved_state_) {
    return;
  }
  save_state();
  environment_.send_message(recipient_id, std::move(message));
}

// A node that an uncommitted record removes can have the only log that wins, and after a reboot it
// stands only when it has heard the log end of every voter.
void Consensus::broadcast_message(const Message& message) {
  for (const auto& [id, member] : cluster_.get_states()) {
    const bool may_be_member = member.is_connected &&
                               cluster_.get_logged_membership().has_removed(id) &&
                               !is_membership_committed();
    if (id != configuration_.node_id &&
        (may_be_member || cluster_.get_logged_membership().find_member(id) != nullptr ||
         cluster_.get_announced_membership().find_member(id) != nullptr)) {
      send_message(id, message);
    }
  }
}

void Consensus::observe_term(Term term, TimePoint now) {
  if (term <= state_.term) {
    return;
  }
  step_down(now);
  if (state_.is_primary_forced) {
    disk_.mark_disk_outdated(
        "it is the output of a restore, and the restored cluster has already run");
  }
  state_.term = term;
  state_.voted_for = kNoNode;
  primary_id_ = kNoNode;
  forwarder_id_ = kNoNode;
  heartbeat_sent_at_ = kNever;
  disk_.clear_recovery_target();
}

}  // namespace walshift::consensus
