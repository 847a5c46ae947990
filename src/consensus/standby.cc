// A standby's duties: following the primary, and truncation.

#include "consensus/consensus.h"

namespace walshift::consensus {

void Consensus::process_message(MemberState& sender, const Heartbeat& heartbeat, TimePoint now) {
  if (primary_id_ != sender.id && detect_unrelated_log(heartbeat.membership, now)) {
    return;
  }
  observe_term(heartbeat.term, now);
  if (heartbeat.term < state_.term) {
    send_message(sender.id, Acknowledgment{.term = state_.term});  // Deposes the sender.
    return;
  }
  // A second primary of one term has another history, and is ignored.
  if (primary_id_ != sender.id &&
      (primary_id_ != kNoNode || !try_follow_primary(sender.id, heartbeat, now))) {
    return;
  }
  // Heartbeats that have queued during a pause arrive together, and count once.
  if (now + get_lease_duration() - configuration_.heartbeat_interval / 2 > granted_lease_expiry_) {
    degradation_policy_.update_read_stall(now);
  }
  has_cold_caches_ = environment_.has_cold_caches();
  has_lossy_primary_link_ = environment_.get_link_quality(sender.id) == LinkQuality::kLossy;
  has_lossless_links_ = are_standby_links_lossless();
  heartbeat_sent_at_ = std::max(heartbeat_sent_at_, heartbeat.sent_at);
  granted_lease_expiry_ = now + get_lease_duration();
  // A delayed heartbeat must not undo the effect of a closed connection.
  primary_timeout_at_ =
      sender.is_connected ? now + configuration_.election_timeout : granted_lease_expiry_;
  is_upstream_lagging_ = heartbeat.is_upstream_lagging;
  const bool is_fit = is_fit_to_lead();
  update_fitness(heartbeat, now);
  record_heartbeat(heartbeat);
  forwarder_id_ = kNoNode;
  forward_heartbeat(heartbeat, now);

  set_recovery_target(heartbeat.end_lsn);
  try_become_voter(now);
  if (is_voter_) {
    schedule_election(now);
    if (catch_up_lsn_ == kInvalidLsn && heartbeat.is_commit_current) {
      catch_up_lsn_ = heartbeat.commit_lsn;
    }
  }
  send_acknowledgment();
  if (priority_claim_.should_request(announced_membership_, configuration_.node_id, primary_id_,
                                     is_fit, now)) {
    request_leadership();
  }
}

void Consensus::record_heartbeat(const Heartbeat& heartbeat) {
  is_primary_disk_full_ = heartbeat.has_full_disk;
  are_commits_stalled_ =
      heartbeat.commit_lsn == heartbeat_commit_lsn_ && heartbeat.commit_lsn < heartbeat_end_lsn_;
  heartbeat_commit_lsn_ = heartbeat.commit_lsn;
  heartbeat_end_lsn_ = heartbeat.end_lsn;
  set_announced_membership(heartbeat.membership);
  const std::vector<Member>& members = announced_membership_.members;
  for (size_t index = 0; index < std::min(members.size(), heartbeat.durable_lsns.size()); ++index) {
    get_member(members[index].id).record_durable_lsn(heartbeat.durable_lsns[index], heartbeat.term);
  }
  advance_commit_lsn(std::min(heartbeat.commit_lsn, environment_.get_insert_position().lsn));
}

bool Consensus::are_standby_links_lossless() const {
  size_t lossless_count = 0;
  for (const auto& [id, member] : members_) {
    if (id != configuration_.node_id && id != primary_id_ && member.is_connected &&
        !announced_membership_.has_non_voter(id)) {
      if (environment_.get_link_quality(id) != LinkQuality::kLossless) {
        return false;
      }
      ++lossless_count;
    }
  }
  return lossless_count > 0;
}

// The node must have applied the commits of the previous heartbeat.
bool Consensus::is_fit_to_lead() const {
  return is_voter_ && can_be_elected_ && !declines_leadership_ &&
         !degradation_policy_.has_slow_reads() && !has_cold_caches_ && !has_lossy_primary_link_ &&
         !environment_.is_disk_full() && !environment_.get_cpu_load().is_starved &&
         environment_.get_replay_progress().applied_lsn >= heartbeat_commit_lsn_;
}

bool Consensus::try_follow_primary(NodeId primary_id, const Heartbeat& heartbeat, TimePoint now) {
  primary_history_ = heartbeat.history;
  if (!saving_deferred_until_) {
    save_state();
  }
  clamp_durable_lsns(heartbeat.end_lsn);
  const Lsn end_lsn = environment_.get_insert_position().lsn;
  // The heartbeat was sent after this node started, and a primary's log never shrinks.
  if (initial_log_end_.term == heartbeat.term && initial_log_end_.lsn > heartbeat.end_lsn) {
    mismatched_term_ = heartbeat.term;
  }
  // The primary's own term is still growing, so no record of that term diverges.
  const wal::TermHistory history = environment_.get_term_history();
  const Lsn common_end_lsn = history.find_common_end(end_lsn, primary_history_, kMaxLsn);
  // The stream would find that too, but only after this node has begun to serve its rows.
  if (history.has_different_nonce(primary_history_, common_end_lsn)) {
    mismatched_term_ = heartbeat.term;
  }
  if (const auto conflict = find_conflict(primary_history_, common_end_lsn)) {
    enter_conflict(*conflict);
    return false;
  }
  step_down(now);
  conflict_.reset();
  primary_id_ = primary_id;
  followed_primary_ = {primary_id, heartbeat.primary_name, heartbeat.primary_address};
  if (common_end_lsn < end_lsn) {
    save_state();
    witness_.flush_position = std::min(
        witness_.flush_position, {primary_history_.get_term_at(common_end_lsn), common_end_lsn});
    environment_.truncate_log(common_end_lsn);
    witness_.inherited_end_lsn = std::min(witness_.inherited_end_lsn, common_end_lsn);
    load_membership();
  }
  return true;
}

void Consensus::process_message(MemberState& sender, const Resignation& resignation,
                                TimePoint now) {
  if (resignation.term != state_.term || !is_voter_ || conflict_ ||
      (primary_id_ != kNoNode && primary_id_ != sender.id)) {
    return;
  }
  primary_id_ = kNoNode;
  granted_lease_expiry_ = now;
  // The successor is the only candidate, so a second election can help only if the successor has
  // failed.
  primary_timeout_at_ = now + configuration_.election_timeout * 2 / 3;
  if (resignation.successor_id == configuration_.node_id) {
    start_election(VoteKind::kTransfer, now);
  } else {
    schedule_election(now);
  }
}

void Consensus::send_acknowledgment() {
  witness_.flush_position = environment_.get_flush_position();
  send_message(
      primary_id_,
      Acknowledgment{state_.term, heartbeat_sent_at_, witness_.flush_position, get_source_id(),
                     is_voter_, environment_.get_replay_progress().applied_lsn,
                     degradation_policy_.has_slow_reads(), environment_.is_disk_full(),
                     has_lossy_primary_link_, has_lossless_links_, environment_.get_disk_report(),
                     has_cold_caches_, fitness_});
}

void Consensus::request_leadership() {
  if (is_voter_ && primary_id_ != kNoNode && !is_primary()) {
    send_message(primary_id_, TransferRequest{state_.term});
  }
}

NodeId Consensus::get_upstream_id() const {
  if (primary_id_ == kNoNode || is_primary()) {
    return kNoNode;
  }
  if (get_forwarder_id() != kNoNode) {
    return forwarder_id_;
  }
  const NodeId source_id = is_upstream_lagging_ ? kNoNode : get_topology().find_cascade_source();
  return source_id == kNoNode ? primary_id_ : source_id;
}

NodeId Consensus::get_source_id() const {
  const NodeId upstream_id = get_upstream_id();
  return upstream_id == kNoNode || fallback_source_id_ == kNoNode ? upstream_id
                                                                  : fallback_source_id_;
}

bool Consensus::can_peers_commit() const {
  return !are_commits_stalled_ && is_quorum(announced_membership_, Quorum::kCommit, [&](NodeId id) {
    // An empty peer does not count for a commit, which an idle primary would not reveal.
    return members_.at(id).is_connected &&
           primary_history_.get_term_at(members_.at(id).durable_lsn) != 0;
  });
}

bool Consensus::has_backlog() const {
  return !is_primary() && !conflict_ && heartbeat_commit_lsn_ >= commit_lsn_ + kMinBacklogSize;
}

bool Consensus::can_replicate(wal::LogPosition end) const {
  return primary_id_ != kNoNode && !is_primary() &&
         primary_history_.get_term_at(end.lsn) == end.term;
}

}  // namespace walshift::consensus
