// Pre-votes and votes, for both the candidate and the voter.

#include "consensus/consensus.h"

namespace walshift::consensus {

void Consensus::schedule_election(TimePoint earliest_time) {
  // A member without a vote stands too, but last, because it may have the only log that can win.
  // Voters with cold caches follow the warm ones, and then those that would refuse or delay writes.
  const NodeId node_id = configuration_.node_id;
  const auto earlier_count =
      std::ranges::count_if(cluster_.get_logged_membership().members, [&](const Member& member) {
        return !member.is_non_voter() &&
               stands_earlier(cluster_.get_logged_membership(), member.id, node_id);
      });
  const bool has_replay_backlog =
      commit_lsn_ > environment_.get_replay_progress().applied_lsn + kReplayLagMargin;
  const int round = environment_.is_disk_full() || has_replay_backlog ||
                            resignation_policy_.has_resigned(earliest_time)
                        ? 2
                    : fitness_.has_cold_caches() ? 1
                                                 : 0;
  const auto rank =
      earlier_count + round * std::ranges::count_if(cluster_.get_logged_membership().members,
                                                    std::not_fn(&Member::is_non_voter));
  timer_deadline_ =
      std::max({earliest_time, primary_timeout_at_, resignation_policy_.get_earliest_candidacy()}) +
      (cluster_.get_logged_membership().has_voter(node_id)
           ? rank * configuration_.heartbeat_interval / 10
           : get_lease_duration());
}

void Consensus::handle_state_saved(Duration sync_duration, TimePoint now) {
  if ((disk_.is_voter() || disk_.is_provisional_voter()) && !is_primary()) {
    primary_timeout_at_ = std::max(
        primary_timeout_at_, now + std::min(3 * sync_duration, configuration_.election_timeout));
    timer_deadline_ = std::max(timer_deadline_, primary_timeout_at_);
  }
}

void Consensus::start_pre_vote(TimePoint now) {
  const auto retry_percent = static_cast<int>(25 + random_() % 50);
  timer_deadline_ = now + configuration_.heartbeat_interval * retry_percent / 100;
  const wal::LogPosition log_end = environment_.get_insert_position();
  if (is_candidate_) {
    // The election may be slow rather than split, so it continues beside the next pre-vote.
    broadcast_message(VoteRequest{state_.term, VoteKind::kVote, now, log_end});
  }
  pre_vote_started_at_ = pre_vote_started_at_.value_or(now);
  broadcast_message(VoteRequest{state_.term + 1, VoteKind::kPreVote, now, log_end});
  count_votes(now);
}

void Consensus::start_election(VoteKind kind, TimePoint now) {
  observe_term(state_.term + 1, now);
  state_.voted_for = configuration_.node_id;
  is_candidate_ = true;
  if (kind == VoteKind::kSurvivorVote) {
    survivor_election_deadline_ = now + configuration_.get_stall_timeout();
  }
  degradation_policy_.begin_election(kind == VoteKind::kTransfer, fitness_.has_cold_caches(), now);
  election_cause_ = kind == VoteKind::kTransfer    ? "the previous primary transferred leadership"
                    : catch_up_lsn_ == kInvalidLsn ? "no primary was found after startup"
                                                   : "no heartbeat from the previous primary";
  for (auto& [id, member] : cluster_.get_states()) {
    member.pre_vote_requested_at = member.vote_requested_at = kNever;
  }
  schedule_election(now + configuration_.heartbeat_interval);
  save_state();
  broadcast_message(VoteRequest{state_.term, kind, now, environment_.get_insert_position()});
  count_votes(now);
}

void Consensus::count_votes(TimePoint now) {
  // Until the record that took its vote commits, a non-voter can have the only log that wins. It
  // always sends pre-votes, because a later record can make a rebooted peer wait for its log end.
  const bool is_excluded = cluster_.get_logged_membership().has_non_voter(configuration_.node_id) &&
                           is_membership_committed();
  if (is_excluded || !fitness_.can_be_elected()) {
    return;
  }
  // Votes expire, so that a voter that loses its disk knows when they can no longer be counted.
  const TimePoint oldest_valid_time = now - configuration_.election_timeout * 9 / 10;
  const auto has_voted = [&](const MemberState& peer) {
    return peer.vote_requested_at >= oldest_valid_time;
  };
  const auto has_pre_voted = [&](const MemberState& peer) {
    return peer.pre_vote_requested_at >= std::max(oldest_valid_time, *pre_vote_started_at_);
  };
  // The first election waits until every member has seen that the cluster is new. A member can
  // lack its BootScopedState, so after a restart of all nodes its disk may be older unnoticed;
  // waiting a while for unanimity lets the node with the newest log win.
  const bool needs_unanimity =
      state_.term == 0 || (catch_up_lsn_ == kInvalidLsn &&
                           now < disk_.get_voter_start_time() + configuration_.election_timeout);
  const auto is_unanimous = [&] {
    return cluster_.has_quorum(
        cluster_.get_logged_membership(), Quorum::kUnanimous, [&](const MemberState& peer) {
          return has_pre_voted(peer) || (peer.is_recovering && state_.term > 0);
        });
  };
  const bool can_vote = disk_.can_vote_for(environment_.get_insert_position());
  if (can_vote && is_candidate_ &&
      cluster_.has_quorum(cluster_.get_logged_membership(), Quorum::kElection, has_voted)) {
    become_primary(now);
  } else if (can_vote && pre_vote_started_at_ &&
             cluster_.has_quorum(cluster_.get_logged_membership(), Quorum::kElection,
                                 has_pre_voted) &&
             (!needs_unanimity || is_unanimous())) {
    start_election(VoteKind::kVote, now);
  } else {
    count_survivor_votes(has_voted, now);
  }
}

void Consensus::process_message(MemberState& sender, const VoteReply& reply, TimePoint now) {
  observe_term(reply.term, now);
  const bool is_pre_vote = reply.request.kind == VoteKind::kPreVote;
  if (!reply.is_granted || reply.request.term != state_.term + (is_pre_vote ? 1 : 0)) {
    return;
  }
  TimePoint& requested_at = is_pre_vote ? sender.pre_vote_requested_at : sender.vote_requested_at;
  requested_at = std::max(requested_at, reply.request.sent_at);
  count_votes(now);
}

void Consensus::process_message(MemberState& sender, const VoteRequest& request, TimePoint now) {
  sender.reported_log_end = request.log_end;
  sender.pre_vote_received_at = request.kind == VoteKind::kPreVote ? now : kNever;
  const bool is_granted =
      (disk_.can_vote_for(request.log_end) ||
       (request.kind == VoteKind::kSurvivorVote && has_trusted_disk())) &&
      !history_.is_in_conflicting_history(request.log_end) &&
      (request.kind == VoteKind::kPreVote ? decide_pre_vote(sender.id, request, now)
                                          : decide_vote(sender.id, request, now));
  send_message(sender.id, VoteReply{state_.term, request, is_granted});
}

bool Consensus::decide_pre_vote(NodeId candidate_id, const VoteRequest& request, TimePoint now) {
  const wal::LogPosition log_end = environment_.get_insert_position();
  if (is_primary() || now < primary_timeout_at_ || request.term <= state_.term ||
      request.log_end < log_end) {
    return false;
  }
  // With one of four nodes down an election needs every vote, so two candidates always split it.
  // The worse one defers, but once only, because the other may be unable to reach a quorum.
  const bool is_candidate_preferred =
      !pre_vote_started_at_ || request.log_end > log_end ||
      stands_earlier(cluster_.get_logged_membership(), candidate_id, configuration_.node_id);
  if (is_candidate_preferred && deferred_term_ < request.term) {
    deferred_term_ = request.term;
    pre_vote_started_at_.reset();
    timer_deadline_ = std::max(timer_deadline_, now + configuration_.heartbeat_interval);
  }
  return true;
}

bool Consensus::decide_vote(NodeId candidate_id, const VoteRequest& request, TimePoint now) {
  if (request.kind != VoteKind::kTransfer && (is_primary() || now < granted_lease_expiry_)) {
    return false;
  }
  observe_term(request.term, now);
  if (request.term < state_.term || request.log_end < environment_.get_insert_position() ||
      (state_.voted_for != kNoNode && state_.voted_for != candidate_id)) {
    return false;
  }
  if (state_.voted_for == kNoNode) {
    state_.voted_for = candidate_id;
    pre_vote_started_at_.reset();
    schedule_election(now + get_lease_duration());
  }
  return true;
}

}  // namespace walshift::consensus
