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
  fitness_.sample_conditions(sender.id);
  heartbeat_sent_at_ = std::max(heartbeat_sent_at_, heartbeat.sent_at);
  granted_lease_expiry_ = now + get_lease_duration();
  // A delayed heartbeat must not undo the effect of a closed connection.
  primary_timeout_at_ =
      sender.is_connected ? now + configuration_.election_timeout : granted_lease_expiry_;
  is_upstream_lagging_ = heartbeat.is_upstream_lagging;
  const bool is_fit = disk_.is_voter() && !degradation_policy_.has_slow_reads() &&
                      fitness_.is_fit_to_lead(primary_report_.commit_lsn);
  update_fitness(heartbeat, now);
  record_heartbeat(heartbeat);
  forwarder_id_ = kNoNode;
  forward_heartbeat(heartbeat, now);

  disk_.set_recovery_target(heartbeat.end_lsn);
  try_become_voter(now);
  if (disk_.is_voter()) {
    schedule_election(now);
    if (catch_up_lsn_ == kInvalidLsn && heartbeat.is_commit_current) {
      catch_up_lsn_ = heartbeat.commit_lsn;
    }
  }
  send_acknowledgment();
  if (priority_claim_.should_request(cluster_.get_announced_membership(), configuration_.node_id,
                                     primary_id_, is_fit, now)) {
    request_leadership();
  }
}

void Consensus::record_heartbeat(const Heartbeat& heartbeat) {
  primary_report_.record_heartbeat(heartbeat);
  cluster_.set_announced_membership(heartbeat.membership);
  const std::vector<Member>& members = cluster_.get_announced_membership().members;
  for (size_t index = 0; index < std::min(members.size(), heartbeat.durable_lsns.size()); ++index) {
    cluster_.get_member(members[index].id)
        .record_durable_lsn(heartbeat.durable_lsns[index], heartbeat.term);
  }
  advance_commit_lsn(std::min(heartbeat.commit_lsn, environment_.get_insert_position().lsn));
}

bool Consensus::try_follow_primary(NodeId primary_id, const Heartbeat& heartbeat, TimePoint now) {
  if (!saving_deferred_until_) {
    save_state();
  }
  clamp_durable_lsns(heartbeat.end_lsn);
  const Lsn end_lsn = environment_.get_insert_position().lsn;
  const Lsn common_end_lsn = history_.compare_logs(heartbeat);
  if (const auto conflict = history_.find_conflict(common_end_lsn, commit_lsn_)) {
    enter_conflict(*conflict);
    return false;
  }
  step_down(now);
  history_.set_conflict(std::nullopt);
  primary_id_ = primary_id;
  followed_primary_ = {primary_id, heartbeat.primary_name, heartbeat.primary_address};
  if (common_end_lsn < end_lsn) {
    save_state();
    boot_state_.flush_position =
        std::min(boot_state_.flush_position,
                 {history_.get_primary_history().get_term_at(common_end_lsn), common_end_lsn});
    environment_.truncate_log(common_end_lsn);
    boot_state_.inherited_end_lsn = std::min(boot_state_.inherited_end_lsn, common_end_lsn);
    cluster_.load_membership();
  }
  return true;
}

void Consensus::process_message(MemberState& sender, const Resignation& resignation,
                                TimePoint now) {
  if (resignation.term != state_.term || !disk_.is_voter() || history_.get_conflict() ||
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
  boot_state_.flush_position = environment_.get_flush_position();
  send_message(
      primary_id_,
      Acknowledgment{state_.term, heartbeat_sent_at_, boot_state_.flush_position, get_source_id(),
                     disk_.is_voter(), environment_.get_replay_progress().applied_lsn,
                     degradation_policy_.has_slow_reads(), environment_.is_disk_full(),
                     fitness_.has_lossy_primary_link(), fitness_.has_lossless_links(),
                     environment_.get_disk_report(), fitness_.has_cold_caches(),
                     fitness_.get_fitness()});
}

void Consensus::request_leadership() {
  if (disk_.is_voter() && primary_id_ != kNoNode && !is_primary()) {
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
  return !primary_report_.are_commits_stalled &&
         is_quorum(cluster_.get_announced_membership(), Quorum::kCommit, [&](NodeId id) {
           // An empty peer does not count for a commit, which an idle primary would not reveal.
           return cluster_.get_states().at(id).is_connected &&
                  history_.get_primary_history().get_term_at(
                      cluster_.get_states().at(id).durable_lsn) != 0;
         });
}

bool Consensus::has_backlog() const {
  return !is_primary() && !history_.get_conflict() &&
         primary_report_.commit_lsn >= commit_lsn_ + kMinBacklogSize;
}

bool Consensus::can_replicate(wal::LogPosition end) const {
  return primary_id_ != kNoNode && !is_primary() &&
         history_.get_primary_history().get_term_at(end.lsn) == end.term;
}

}  // namespace walshift::consensus
