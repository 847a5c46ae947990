// Decides when a node that has started may vote and acknowledge. Raft assumes that disks never
// forget; an empty or restored disk does, so each node first checks its own against its Witness
// and its peers.

#include <atomic>

#include "common/history_epoch.h"
#include "consensus/consensus.h"

namespace walshift::consensus {

void Consensus::compare_disk_with_witness() {
  const wal::LogPosition flush_position = environment_.get_flush_position();
  if (state_.term == 0 && flush_position.term == 0) {
    witness_ = {};  // An empty disk recovers anyway, or belongs to a cluster that is created again.
  }
  initial_log_end_ = flush_position;
  mismatched_term_ = std::exchange(witness_.mismatched_term, 0);
  const bool has_lost_vote = state_.term < witness_.term ||
                             (state_.term == witness_.term && witness_.voted_for != kNoNode &&
                              state_.voted_for != witness_.voted_for);
  // The only voter has promised no vote to anybody, so it can do without a lost vote file.
  if (is_only_voter() && state_.term <= 1 && state_.voted_for == kNoNode &&
      flush_position.term > 0) {
    state_.is_recovering = false;
  }
  const bool is_newly_forced = state_.is_primary_forced && state_.term > witness_.term;
  if (!is_newly_forced &&
      (flush_position < witness_.flush_position || (has_lost_vote && !is_only_voter()))) {
    mark_disk_outdated("it lacks WAL or a vote that this node confirmed since the machine booted");
  }
  if (const Term term = std::max(flush_position.term, witness_.term); term > state_.term) {
    state_.term = term;
    state_.voted_for = kNoNode;
  }
  witness_.is_complete &= !state_.is_recovering && !state_.is_primary_forced;
  if (witness_.is_complete) {
    advance_commit_lsn(std::min(witness_.commit_lsn, flush_position.lsn));
  } else {
    witness_.inherited_end_lsn = flush_position.lsn;
  }
  witness_.commit_lsn = commit_lsn_;
}

void Consensus::mark_disk_outdated(std::string_view cause) {
  recovery_cause_ = cause;
  state_.is_recovering = true;
  state_.is_primary_forced = false;
  witness_.is_complete = false;
  is_voter_ = is_provisional_voter_ = false;
}

void Consensus::process_message(MemberState& sender, const Probe& probe, TimePoint /*now*/) {
  // The stream can deliver a restoration of a voter before any heartbeat does.
  const Membership& membership =
      membership_.version > announced_membership_.version ? membership_ : announced_membership_;
  send_message(sender.id, ProbeReply{probe.sent_at, state_.term, state_.is_recovering,
                                     sender.highest_durable_lsn, is_forced_primary_, membership,
                                     sender.epoch_report, !witness_.is_complete});
}

// Committed WAL is never truncated, so a shorter log means an older disk. A node that has caught
// up since it started has everything, unless its machine has resumed from a memory snapshot. It
// ignores a report that may stem from another history than its own.
bool Consensus::is_rollback_evident(NodeId sender_id, const ProbeReply& reply) const {
  const wal::LogPosition end = environment_.get_flush_position();
  if (catch_up_lsn_ == kInvalidLsn) {
    return reply.highest_durable_lsn > end.lsn;
  }
  const bool follows_other_node = primary_id_ != kNoNode && primary_id_ != sender_id;
  const EpochReport& report = reply.epoch_report;
  if (report.term == 0) {  // The peer has no report about this node.
    return reply.highest_durable_lsn > end.lsn && get_history_epoch(state_.term) == 0 &&
           !follows_other_node;
  }
  return report.durable_lsn > end.lsn &&
         (follows_other_node ? report.term == state_.term
                             : get_history_epoch(report.term) >= get_history_epoch(end.term));
}

void Consensus::process_message(MemberState& sender, const ProbeReply& reply, TimePoint now) {
  if (detect_unrelated_log(reply.membership, now)) {
    return;
  }
  // A node that may not create the cluster reports term 1. That alone prevents the first election,
  // and adopting the term would still prevent it after that node has got the permission.
  if (reply.term != 1 || !reply.is_recovering || reply.membership.version != 0) {
    observe_term(reply.term, now);
  }
  observe_membership(reply.membership);
  if (!is_forced_primary_ && !state_.is_recovering && is_rollback_evident(sender.id, reply)) {
    step_down(now);
    if (catch_up_lsn_ != kInvalidLsn) {
      started_at_ = now;
      for (auto& [id, member] : members_) {
        member.has_confirmed_term = false;
      }
    }
    mark_disk_outdated("it lacks committed WAL that this node had reported to its peers");
    timer_deadline_ = now;
    save_state();
  }
  sender.has_replied = true;
  sender.is_recovering = reply.is_recovering;
  if (reply.is_recovering) {
    sender.reported_log_end = wal::LogPosition{};  // It cannot be elected, so no wait would help.
  }
  if (reply.is_forced_primary) {
    forced_term_ = std::max(forced_term_.value_or(0), reply.term);
  }
  sender.has_reported_term_zero |= reply.term == 0;
  // The disks of a zone can become older together (I10), and then both lack the latest term.
  const bool may_have_lost_term =
      reply.is_recovering ||
      (reply.has_unverified_disk && spans_zones(announced_membership_) &&
       announced_membership_.are_in_same_zone(sender.id, configuration_.node_id));
  // A forgotten vote can be counted for one election timeout (count_votes). After that, the term
  // of any election that it helped to win is known to the other voters of that election.
  sender.has_confirmed_term |=
      !may_have_lost_term && reply.probe_sent_at >= started_at_ + configuration_.election_timeout;
  try_become_voter(now);
}

void Consensus::set_recovery_target(Lsn primary_end_lsn) {
  if (witness_.is_complete || recovery_target_lsn_) {
    return;
  }
  const bool intersects_every_election =
      is_quorum(announced_membership_, Quorum::kRecovery,
                [&](NodeId id) { return get_member(id).has_confirmed_term; });
  // A provisional voter has learned the term of every node that it can have voted for.
  if (intersects_every_election || is_provisional_voter_ || forced_term_ == state_.term) {
    recovery_target_lsn_ = primary_end_lsn;
  }
}

bool Consensus::is_disk_verified() const {
  if (witness_.is_complete) {
    return forced_term_ == state_.term ||
           has_quorum(announced_membership_, Quorum::kElection, &MemberState::has_replied);
  }
  if (state_.term == 0) {
    // In a new cluster there is nothing to forget. Only all members together can prove that.
    return has_quorum(announced_membership_, Quorum::kUnanimous,
                      &MemberState::has_reported_term_zero);
  }
  return recovery_target_lsn_ && environment_.get_flush_position().lsn >= *recovery_target_lsn_;
}

// Returns the configured members that were added after every known membership and have not replied.
// Without a Witness, they may be all that shows that the disk is a copy from before their addition.
std::vector<Member> Consensus::list_unconfirmed_members() const {
  std::vector<Member> members = configuration_.initial_members;
  std::erase_if(members, [&](const Member& member) {
    return witness_.is_complete || member.id <= announced_membership_.highest_id ||
           members_.at(member.id).has_replied;
  });
  return members;
}

void Consensus::try_become_voter(TimePoint now) {
  if (is_voter_ || state_.is_primary_forced) {
    return;
  }
  if (is_disk_verified()) {
    become_voter();
  } else if (!is_provisional_voter_ && !state_.is_recovering &&
             list_unconfirmed_members().empty() &&
             has_quorum(announced_membership_, Quorum::kUnanimous, &MemberState::has_replied)) {
    is_provisional_voter_ = true;
  } else {
    return;
  }
  became_voter_at_ = now;
  if (state_.voted_for == kNoNode) {
    state_.voted_for = configuration_.node_id;  // Abstains, in case it has forgotten a vote.
  }
  save_state();
  const bool defers_to_first_member =
      state_.term == 0 && membership_.members.front().id != configuration_.node_id;
  // The disk and the configuration may both be copies from before the cluster grew. The newer
  // members connect within this time, unless they are down or cut off.
  const bool waits_for_newer_members = is_provisional_voter_ && is_only_voter();
  schedule_election(defers_to_first_member || waits_for_newer_members
                        ? now + configuration_.election_timeout
                        : now);
}

void Consensus::become_voter() {
  is_voter_ = true;
  is_provisional_voter_ = false;
  state_.is_recovering = false;
  recovery_target_lsn_.reset();
  witness_.flush_position = environment_.get_flush_position();
  std::atomic_signal_fence(std::memory_order_release);
  witness_.is_complete = true;
}

// Each commit that this disk may have forgotten is also in the log of another voter, and so in
// every log that is at least as new as all of theirs.
bool Consensus::can_vote_for(wal::LogPosition log_end) const {
  const auto is_newest_log = [&](const Membership& membership) {
    return has_quorum(membership, Quorum::kUnanimous, [&](const MemberState& peer) {
      return peer.reported_log_end && *peer.reported_log_end <= log_end;
    });
  };
  return is_voter_ || (is_provisional_voter_ && is_newest_log(announced_membership_) &&
                       std::ranges::all_of(divergent_memberships_, is_newest_log));
}

std::optional<DiskWait> Consensus::find_disk_wait() const {
  if (witness_.is_complete || recovery_target_lsn_ || conflict_ || is_removed_ ||
      environment_.get_insert_position().term == 0 ||
      !has_quorum(announced_membership_, Quorum::kElection, &MemberState::is_connected)) {
    return std::nullopt;
  }
  DiskWait wait;
  for (const Member& member : announced_membership_.members) {
    if (member.id != configuration_.node_id && member.has_vote() &&
        !members_.at(member.id).is_connected) {
      wait.absent_names.push_back(member.name);
    }
  }
  for (const Member& member : list_unconfirmed_members()) {
    wait.absent_names.push_back(member.name);
  }
  if (!state_.is_recovering) {
    return wait.absent_names.empty() ? std::nullopt : std::optional(wait);
  }
  const bool can_peers_elect = is_quorum(announced_membership_, Quorum::kElection, [&](NodeId id) {
    return members_.at(id).is_connected && !members_.at(id).is_recovering;
  });
  wait.recovery_cause = recovery_cause_;
  return can_peers_elect ? std::nullopt : std::optional(wait);
}

}  // namespace walshift::consensus
