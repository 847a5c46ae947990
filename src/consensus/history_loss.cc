// Primaries that may lack commits because an operator has forced them, and the nodes that still
// have those commits.

#include "common/history_epoch.h"
#include "consensus/consensus.h"

namespace walshift::consensus {

void Consensus::force_election(TimePoint now) {
  if (is_primary() ? now < lease_expiry_ : primary_id_ != kNoNode) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "cannot force an election: node id {} is the primary", primary_id_);
  }
  if (is_removed_ || !fitness_.can_be_elected() || state_.has_unrelated_log ||
      environment_.get_insert_position().term == 0) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "cannot force an election: this node has no usable data");
  }
  cluster_.load_membership();
  // The absent members could otherwise be a commit quorum, with a primary of their own.
  if (!cluster_.has_quorum(cluster_.get_announced_membership(), Quorum::kElection,
                           &MemberState::is_connected)) {
    throw Error(sql_state::kObjectNotInPrerequisiteState,
                "cannot force an election: this node does not reach a majority of the members");
  }
  observe_term(get_next_epoch_term(state_.term), now);
  become_forced_primary(now);
}

// A restored directory can be copied to its host again after the cluster has run. Its peers then
// reply with a later term, which cancels the forced start (observe_term).
void Consensus::continue_forced_start(TimePoint now) {
  const bool is_restored =
      get_history_epoch(state_.term) == get_history_epoch(environment_.get_insert_position().term);
  if (is_restored) {
    if (!cluster_.has_quorum(cluster_.get_logged_membership(), Quorum::kCommit,
                             &MemberState::has_replied)) {
      return;
    }
    forced_start_deadline_ =
        std::min(forced_start_deadline_, now + configuration_.election_timeout);
    if (now < forced_start_deadline_ &&
        !cluster_.has_quorum(cluster_.get_logged_membership(), Quorum::kUnanimous,
                             &MemberState::has_replied)) {
      return;
    }
    state_.term = get_next_epoch_term(state_.term);
  }
  become_forced_primary(now);
  if (cluster_.get_logged_membership().has_non_voter(configuration_.node_id)) {
    append_membership(cluster_.get_logged_membership().make_only_voter(configuration_.node_id),
                      now);
  } else if (const Membership next = cluster_.get_logged_membership().restore_demoted_voters();
             next.members != cluster_.get_logged_membership().members) {
    // A demoted node can be the only other survivor, and its restoration would need the lost ones.
    append_membership(next, now);
  }
}

// Until an election quorum has recovered, a forced primary never steps down for lack of peers, and
// members that start accept its term alone. Commits need the usual quorum.
void Consensus::become_forced_primary(TimePoint now) {
  state_.is_primary_forced = false;
  // No election makes this term unique, and log matching fails if two primaries share one.
  observe_term(state_.term + 1 + random_() % (kTermsPerHistoryEpoch / 10), now);
  state_ = {.term = state_.term, .voted_for = configuration_.node_id, .is_recovering = false};
  save_state();
  is_forced_primary_ = true;
  election_cause_ = "forced by an operator";
  clamp_durable_lsns(environment_.get_insert_position().lsn);
  become_primary(now);
}

// Only a forced primary can lack WAL that was committed.
void Consensus::clamp_durable_lsns(Lsn primary_end_lsn) {
  for (auto& [id, member] : cluster_.get_states()) {
    member.durable_lsn = std::min(member.durable_lsn, primary_end_lsn);
    member.highest_durable_lsn = std::min(member.highest_durable_lsn, primary_end_lsn);
    member.epoch_report.durable_lsn = std::min(member.epoch_report.durable_lsn, primary_end_lsn);
  }
}

// The conflict is not durable, and the node keeps its vote: if an election quorum is in conflict
// with one primary, that primary has committed nothing, and the quorum replaces it.
void Consensus::enter_conflict(const HistoryConflict& conflict) {
  history_.set_conflict(conflict);
  catch_up_lsn_ = kInvalidLsn;
  disk_.clear_recovery_target();
}

void Consensus::report_log_mismatch() {
  history_.set_mismatched_term(state_.term);
  if (catch_up_lsn_ != kInvalidLsn) {
    boot_state_.mismatched_term = state_.term;
  }
  primary_id_ = kNoNode;
}

// The only voter elects itself without asking anybody. If it has started from an empty or older
// directory of a cluster that has grown, its terms are those of other records, and a comparison of
// term histories would miss that. This state is durable for the same reason.
bool Consensus::detect_unrelated_log(const Membership& peer_membership, TimePoint now) {
  const auto is_unknown_voter = [&](const Member& member) {
    return member.id > cluster_.get_logged_membership().highest_id &&
           member.state != VotingState::kLearner && !member.is_non_voter();
  };
  if (state_.is_recovering || !cluster_.is_only_voter() || peer_membership.version == 0 ||
      std::ranges::none_of(peer_membership.members, is_unknown_voter)) {
    return false;
  }
  step_down(now);
  disk_.mark_disk_outdated("its WAL is not that of the cluster");
  state_.has_unrelated_log = true;
  save_state();
  stop_for_unrelated_log();
  return true;
}

void Consensus::stop_for_unrelated_log() {
  enter_conflict(
      {HistoryConflict::Kind::kUnrelated, kInvalidLsn, environment_.get_insert_position().lsn});
  primary_id_ = kNoNode;
  timer_deadline_ = kNoDeadline;
}

}  // namespace walshift::consensus
