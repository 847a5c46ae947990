// Decides when a node that has started may vote and acknowledge. Raft assumes that disks never
// forget; an empty or restored disk does, so each node first checks its own against its peers.

#include "consensus/consensus.h"

namespace walshift::consensus {

void Consensus::process_message(MemberState& sender, const Probe& probe, TimePoint /*now*/) {
  send_message(sender.id,
               ProbeReply{probe.sent_at, state_.term, state_.is_recovering,
                          sender.highest_durable_lsn, is_forced_primary_, announced_membership_});
}

void Consensus::process_message(MemberState& sender, const ProbeReply& reply, TimePoint now) {
  observe_term(reply.term, now);
  observe_membership(reply.membership);
  // Committed WAL is never truncated, so a shorter log means an older disk.
  if (reply.highest_durable_lsn > environment_.get_flush_position().lsn && !is_forced_primary_ &&
      !state_.is_recovering) {
    step_down(now);
    state_.is_recovering = true;
    is_voter_ = false;
    timer_deadline_ = now;
    save_state();
  }
  sender.has_replied = true;
  if (reply.is_forced_primary) {
    forced_term_ = std::max(forced_term_.value_or(0), reply.term);
  }
  sender.has_reported_term_zero |= reply.term == 0;
  // A forgotten vote can be counted for one election timeout (count_votes). After that, the term
  // of any election that it helped to win is known to the other voters of that election.
  sender.has_confirmed_term |=
      !reply.is_recovering && reply.probe_sent_at >= started_at_ + configuration_.election_timeout;
  try_become_voter(now);
}

void Consensus::set_recovery_target(Lsn primary_end_lsn) {
  const bool intersects_every_election = announced_membership_.find_quorum_value(
      get_recovery_quorum, [&](NodeId id) { return get_member(id).has_confirmed_term; });
  if (state_.is_recovering && !recovery_target_lsn_ &&
      (intersects_every_election || forced_term_ == state_.term)) {
    recovery_target_lsn_ = primary_end_lsn;
  }
}

bool Consensus::is_disk_verified() const {
  if (!state_.is_recovering || announced_membership_.members.size() == 1) {
    return forced_term_ == state_.term ||
           has_quorum(announced_membership_, get_election_quorum, &MemberState::has_replied);
  }
  if (state_.term == 0) {
    // In a new cluster there is nothing to forget. Only all members together can prove that.
    return has_quorum(announced_membership_, get_unanimous_quorum,
                      &MemberState::has_reported_term_zero);
  }
  return recovery_target_lsn_ && environment_.get_flush_position().lsn >= *recovery_target_lsn_;
}

void Consensus::try_become_voter(TimePoint now) {
  if (is_voter_ || !is_disk_verified()) {
    return;
  }
  is_voter_ = true;
  became_voter_at_ = now;
  state_.is_recovering = false;
  recovery_target_lsn_.reset();
  if (state_.voted_for == kNoNode) {
    state_.voted_for = configuration_.node_id;  // Abstains, in case it has forgotten a vote.
  }
  save_state();
  const bool defers_to_first_member =
      state_.term == 0 && membership_.members.front().id != configuration_.node_id;
  schedule_election(defers_to_first_member ? now + configuration_.election_timeout : now);
}

// Until an election quorum has recovered, a forced primary never steps down for lack of peers, and
// members that start accept its term alone. Commits need the usual quorum.
void Consensus::become_forced_primary(TimePoint now) {
  observe_term(state_.term + 1, now);
  state_ = {.term = state_.term, .voted_for = configuration_.node_id, .is_recovering = false};
  save_state();
  is_voter_ = true;
  is_forced_primary_ = true;
  election_cause_ = "forced by an operator";
  forget_lost_commits(environment_.get_insert_position().lsn);
  become_primary(now);
}

// Only a forced primary can lack WAL that was committed.
void Consensus::forget_lost_commits(Lsn primary_end_lsn) {
  for (auto& [id, member] : members_) {
    member.durable_lsn = std::min(member.durable_lsn, primary_end_lsn);
    member.highest_durable_lsn = std::min(member.highest_durable_lsn, primary_end_lsn);
  }
}

}  // namespace walshift::consensus
