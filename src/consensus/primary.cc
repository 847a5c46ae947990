// The primary's duties: heartbeats, the commit LSN, the lease and leadership transfer.

#include <algorithm>

#include "consensus/consensus.h"

namespace walshift::consensus {

void Consensus::become_primary(TimePoint now) {
  step_down(now);
  disk_.become_voter();
  history_.set_conflict(std::nullopt);
  primary_id_ = configuration_.node_id;
  forwarder_id_ = kNoNode;
  environment_.begin_term(state_.term);
  history_.begin_term();
  cluster_.set_announced_membership(cluster_.get_logged_membership());
  for (auto& [id, member] : cluster_.get_states()) {
    member.progress = {.acknowledged_at = now, .sampled_at = now};
  }
  degradation_policy_.begin_term();
  resignation_policy_.begin_term();
  raise_cluster_version();
  if (cluster_.get_logged_membership().version == 0) {
    // From now on, an edit of a configuration file cannot change a quorum.
    append_membership(cluster_.get_logged_membership().finish_change(), now);
  }
  run_primary_timer(now);
}

// Ends this node's leadership, candidacy or pre-vote.
void Consensus::step_down(TimePoint now) {
  is_candidate_ = false;
  pre_vote_started_at_.reset();
  survivor_election_deadline_ = kNever;
  if (!is_primary()) {
    return;
  }
  environment_.end_term();
  priority_claim_.record_step_down(resignation_policy_.has_resigned(now), now);
  lease_expiry_ = kNever;
  environment_.publish_lease_expiry(lease_expiry_);
  primary_id_ = kNoNode;
  transfer_.reset();
  is_forced_primary_ = false;
  for (auto& [id, member] : cluster_.get_states()) {
    member.progress = {};
  }
  schedule_election(now + get_lease_duration());
}

void Consensus::run_primary_timer(TimePoint now) {
  timer_deadline_ = now + configuration_.heartbeat_interval;
  // Safety rests on the lease, so this timeout can be long enough to outlast an overload.
  const TimePoint contact_threshold = now - 2 * configuration_.election_timeout;
  const auto is_in_contact = [&](const MemberState& peer) {
    return peer.progress.acknowledged_at > contact_threshold;
  };
  is_forced_primary_ &=
      !has_responsive_quorum(cluster_.get_logged_membership(), Quorum::kElection, now);
  if (!is_forced_primary_ &&
      !cluster_.has_quorum(cluster_.get_logged_membership(), Quorum::kCommit, is_in_contact)) {
    step_down(now);
    return;
  }
  evaluate_quorum(now);
  raise_cluster_version();
  continue_membership_change(now);
  for (const Member& member : cluster_.get_logged_membership().members) {
    update_lag(cluster_.get_member(member.id).progress, now);
  }
  degradation_policy_.update_degradation(
      state_.term, commit_lsn_,
      fitness_.declines_leadership() ||
          !cluster_.get_logged_membership().has_voter(configuration_.node_id),
      now);
  resignation_policy_.add_sample({now, environment_.get_insert_position().lsn, commit_lsn_,
                                  now < lease_expiry_, environment_.get_cpu_load()});
  begin_resignation_if_needed(now);
  begin_transfer_if_needed(now);
  send_heartbeats(now);
  continue_transfer(now);
}

// The two thresholds differ, so that a cascading standby does not alternate between upstreams.
void Consensus::update_lag(MemberState::Progress& progress, TimePoint now) const {
  const Duration lag = now - progress.sampled_at;
  if (progress.acknowledgment.flush_position.lsn >= progress.sampled_lsn) {
    progress.is_lagging &= lag > 2 * configuration_.heartbeat_interval;
    progress.sampled_lsn = environment_.get_insert_position().lsn;
    progress.sampled_at = now;
  } else if (lag > configuration_.election_timeout * 3 / 4) {
    progress.is_lagging = true;
  }
}

void Consensus::send_heartbeats(TimePoint now) {
  Heartbeat heartbeat{.term = state_.term,
                      .sent_at = now,
                      .end_lsn = environment_.get_insert_position().lsn,
                      .commit_lsn = commit_lsn_,
                      .is_commit_current = is_commit_current(now),
                      .history = history_.get_primary_history(),
                      .membership = cluster_.get_logged_membership(),
                      .primary_name = get_own_member().name,
                      .primary_address = get_own_member().peer_address,
                      .has_full_disk = environment_.is_disk_full(),
                      .is_impaired = resignation_policy_.is_impaired()};
  for (const Member& member : cluster_.get_logged_membership().members) {
    heartbeat.durable_lsns.push_back(cluster_.get_member(member.id).durable_lsn);
  }
  for (const Member& member : cluster_.get_logged_membership().members) {
    if (member.id != configuration_.node_id) {
      heartbeat.is_upstream_lagging =
          member.upstream != kNoNode && cluster_.get_member(member.upstream).progress.is_lagging;
      send_message(member.id, heartbeat);
    }
  }
}

void Consensus::process_message(MemberState& sender, const Acknowledgment& acknowledgment,
                                TimePoint now) {
  observe_term(acknowledgment.term, now);
  const wal::LogPosition& position = acknowledgment.flush_position;
  if (!is_primary() || acknowledgment.term != state_.term ||
      acknowledgment.heartbeat_sent_at > now || position.lsn == kInvalidLsn ||
      position.lsn > environment_.get_insert_position().lsn ||
      position.term != history_.get_primary_history().get_term_at(position.lsn)) {
    return;
  }
  sender.progress.acknowledgment = acknowledgment;
  // A recovering peer counts here: it needs this primary in order to become a voter.
  sender.progress.acknowledged_at = now;
  evaluate_quorum(now);
  begin_resignation_if_needed(now);  // A starved node has no recent reports at its next heartbeat.
  if (degradation_policy_.get_degradation() == DegradationPolicy::Degradation::kColdCaches) {
    begin_transfer_if_needed(now);  // By the next heartbeat, sessions would wait for this disk.
  }
  continue_transfer(now);
}

void Consensus::evaluate_quorum(TimePoint now) {
  boot_state_.flush_position = environment_.get_flush_position();
  cluster_.get_member(configuration_.node_id).progress.acknowledgment = {
      state_.term, now, boot_state_.flush_position, kNoNode, true};

  const Lsn quorum_lsn =
      find_quorum_value(cluster_.get_logged_membership(), Quorum::kCommit, [&](NodeId id) {
        const Acknowledgment& report = cluster_.get_member(id).progress.acknowledgment;
        return report.is_voter ? report.flush_position.lsn : kInvalidLsn;
      });
  // Records of earlier terms commit only with one of this term (Raft, section 5.4.2).
  if (history_.get_primary_history().get_term_at(quorum_lsn) == state_.term) {
    advance_commit_lsn(quorum_lsn);
  }
  for (auto& [id, member] : cluster_.get_states()) {
    if (const Acknowledgment& report = member.progress.acknowledgment; report.term == state_.term) {
      member.record_durable_lsn(std::min(report.flush_position.lsn, commit_lsn_), state_.term);
    }
  }

  // The lease ends a tenth earlier here than on the standbys, to allow for clock drift.
  const TimePoint lease_expiry =
      find_quorum_value(cluster_.get_logged_membership(), Quorum::kCommit, [&](NodeId id) {
        const Acknowledgment& report = cluster_.get_member(id).progress.acknowledgment;
        const TimePoint confirmed_at = report.is_voter ? report.heartbeat_sent_at : kNever;
        return id == configuration_.node_id ? kNoDeadline
                                            : confirmed_at + get_lease_duration() * 9 / 10;
      });
  if (lease_expiry > lease_expiry_) {
    if (lease_expiry_ != kNever && now > lease_expiry_) {
      resignation_policy_.record_lease_gap();
    }
    lease_expiry_ = lease_expiry;
    environment_.publish_lease_expiry(lease_expiry);
  }

  if (is_commit_current(now) && announced_term_ < state_.term) {
    announced_term_ = state_.term;
    catch_up_lsn_ = catch_up_lsn_ == kInvalidLsn ? commit_lsn_ : catch_up_lsn_;
    send_heartbeats(now);  // Standbys that have just started are waiting for their catch-up LSN.
  }
}

bool Consensus::is_commit_current(TimePoint now) const {
  return now < lease_expiry_ &&
         history_.get_primary_history().get_term_at(commit_lsn_) == state_.term;
}

void Consensus::process_message(MemberState& sender, const TransferRequest& request,
                                TimePoint now) {
  if (is_primary() && request.term == state_.term) {
    // While the writers prepare, each repeated request makes the successor catch up again.
    if (transfer_ && transfer_->is_requested && transfer_->successor_id == sender.id &&
        sender.progress.acknowledgment.flush_position.lsn >= transfer_->target_lsn) {
      transfer_.reset();
    }
    begin_transfer(sender.id, now, /*is_requested=*/true);
    continue_transfer(now);
  }
}

void Consensus::begin_transfer(NodeId successor_id, TimePoint now, bool is_requested) {
  // A commit quorum can be too small to elect the successor. Resigning would then stop all writes.
  if (!transfer_ && cluster_.get_logged_membership().has_voter(successor_id) &&
      has_responsive_quorum(cluster_.get_logged_membership(), Quorum::kElection, now)) {
    transfer_ = {successor_id, environment_.get_insert_position().lsn, now + get_lease_duration(),
                 false, is_requested};
  }
}

// The successor must reach the log end twice: first while writes continue, to show that it is fast
// enough, and then with the log closed.
void Consensus::continue_transfer(TimePoint now) {
  if (!transfer_) {
    return;
  }
  const Lsn successor_lsn =
      cluster_.get_member(transfer_->successor_id).progress.acknowledgment.flush_position.lsn;
  if (!transfer_->is_log_closed) {
    if (now >= transfer_->deadline) {
      transfer_.reset();
      return;
    }
    if (successor_lsn < transfer_->target_lsn ||
        (transfer_->is_requested && !environment_.prepare_transfer())) {
      return;
    }
    environment_.end_term();
    transfer_ = {transfer_->successor_id, environment_.get_insert_position().lsn,
                 now + get_lease_duration(), true};
  }
  const bool is_successor_ready = successor_lsn >= transfer_->target_lsn;
  if (is_successor_ready || now >= transfer_->deadline) {
    // A closed term cannot be reopened, so after a timeout this node succeeds itself.
    const Resignation resignation{
        state_.term, is_successor_ready ? transfer_->successor_id
                     : transfer_->is_forced
                         ? resignation_policy_.find_electable_standby(transfer_->successor_id)
                         : configuration_.node_id};
    if (is_successor_ready) {
      defer_saving_if_degraded(now);
    }
    step_down(now);
    broadcast_message(resignation);
    process_message(cluster_.get_member(configuration_.node_id), resignation, now);
  }
}

}  // namespace walshift::consensus
