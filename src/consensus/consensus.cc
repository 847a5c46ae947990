#include "consensus/consensus.h"

#include <algorithm>

#include "common/check.h"

namespace walshift::consensus {

Consensus::Consensus(Configuration configuration, Environment& environment, DurableState state,
                     Lsn commit_lsn, TimePoint now)
    : configuration_(std::move(configuration)),
      environment_(environment),
      random_(configuration_.random_seed),
      state_(state),
      saved_state_(state),
      commit_lsn_(commit_lsn),
      timer_deadline_(now),
      started_at_(now) {
  WALSHIFT_CHECK(configuration_.election_timeout >= get_lease_duration());
  for (const Configuration::Member& member : configuration_.members) {
    members_.push_back({.id = member.id, .configured_upstream_id = member.upstream_id});
  }
  std::ranges::sort(members_, {}, &MemberState::id);
  state_.term = std::max(state_.term, environment_.get_insert_position().term);
  if (state_.term > 0 && members_.size() > 1) {
    // The previous process may have granted a lease just before it ended.
    granted_lease_expiry_ = primary_timeout_at_ = now + get_lease_duration();
  }
}

void Consensus::handle_message(NodeId sender_id, const Message& message, TimePoint now) {
  MemberState& sender = get_member(sender_id);
  std::visit([&](const auto& alternative) { process_message(sender, alternative, now); }, message);
}

void Consensus::handle_connection_change(NodeId peer_id, bool is_connected, TimePoint now) {
  get_member(peer_id).is_connected = is_connected;
  if (is_connected) {
    send_message(peer_id, Probe{now});
  } else if (peer_id == primary_id_ && is_voter_) {
    // The primary's process has probably ended, so wait only as long as its lease requires.
    primary_timeout_at_ = granted_lease_expiry_;
    schedule_election(now);
  }
}

void Consensus::handle_flush(TimePoint now) {
  if (is_primary()) {
    evaluate_quorum(now);
  } else if (primary_id_ != kNoNode) {
    send_message(primary_id_, make_acknowledgment());
  }
}

void Consensus::handle_timer(TimePoint now) {
  if (state_.is_primary_forced) {
    become_forced_primary(now);
  }
  if (now < timer_deadline_) {
    return;
  }
  if (is_primary()) {
    run_primary_timer(now);
    return;
  }
  if (now >= primary_timeout_at_) {
    primary_id_ = kNoNode;
  }
  if (is_voter_) {
    start_pre_vote(now);
  } else {
    timer_deadline_ = now + configuration_.heartbeat_interval;
    broadcast_message(Probe{now});
    try_become_voter(now);
  }
}

void Consensus::advance_commit_lsn(Lsn commit_lsn) {
  if (commit_lsn > commit_lsn_) {
    commit_lsn_ = commit_lsn;
    environment_.publish_commit_lsn(commit_lsn);
  }
}

size_t Consensus::get_member_index(NodeId id) const {
  const auto member = std::ranges::find(members_, id, &MemberState::id);
  WALSHIFT_CHECK(member != members_.end());
  return member - members_.begin();
}

void Consensus::save_state() {
  if (state_ != saved_state_) {
    environment_.save_state(state_);
    saved_state_ = state_;
  }
}

// Saving here makes every promise durable before it leaves, with one sync for a term and its vote.
void Consensus::send_message(NodeId recipient_id, Message message) {
  save_state();
  environment_.send_message(recipient_id, std::move(message));
}

void Consensus::broadcast_message(const Message& message) {
  for (const MemberState& member : members_) {
    if (member.id != configuration_.node_id) {
      send_message(member.id, message);
    }
  }
}

void Consensus::observe_term(Term term, TimePoint now) {
  if (term <= state_.term) {
    return;
  }
  step_down(now);
  state_.term = term;
  state_.voted_for = kNoNode;
  primary_id_ = kNoNode;
  heartbeat_sent_at_ = kNever;
  recovery_target_lsn_.reset();
}

}  // namespace walshift::consensus
