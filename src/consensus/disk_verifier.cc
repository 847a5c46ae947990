#include "consensus/disk_verifier.h"

#include <algorithm>
#include <atomic>

#include "common/history_epoch.h"

namespace walshift::consensus {

void DiskVerifier::record_reply(MemberState& sender, const ProbeReply& reply) {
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
      (reply.has_unverified_disk && spans_zones(cluster_.get_announced_membership()) &&
       cluster_.get_announced_membership().are_in_same_zone(sender.id, configuration_.node_id));
  // A forgotten vote can be counted for one election timeout (count_votes). After that, the term
  // of any election that it helped to win is known to the other voters of that election.
  sender.has_confirmed_term |=
      !may_have_lost_term && reply.probe_sent_at >= started_at_ + configuration_.election_timeout;
}

void DiskVerifier::restart_verification(TimePoint now) {
  started_at_ = now;
  for (auto& [id, member] : cluster_.get_states()) {
    member.has_confirmed_term = false;
  }
}

bool DiskVerifier::try_become_voter(TimePoint now) {
  if (is_voter_ || state_.is_primary_forced) {
    return false;
  }
  if (is_disk_verified()) {
    become_voter();
  } else if (!is_provisional_voter_ && !state_.is_recovering &&
             list_unconfirmed_members().empty() &&
             cluster_.has_quorum(cluster_.get_announced_membership(), Quorum::kUnanimous,
                                 &MemberState::has_replied)) {
    is_provisional_voter_ = true;
  } else {
    return false;
  }
  became_voter_at_ = now;
  return true;
}

void DiskVerifier::mark_disk_outdated(std::string_view cause) {
  recovery_cause_ = cause;
  state_.is_recovering = true;
  state_.is_primary_forced = false;
  boot_state_.is_complete = false;
  stop_voting();
}

// Committed WAL is never truncated, so a shorter log means an older disk. A node that has caught
// up since it started has everything, unless its machine has resumed from a memory snapshot. It
// ignores a report that may stem from another history than its own.
bool DiskVerifier::is_rollback_detected(NodeId sender_id, const ProbeReply& reply,
                                        NodeId primary_id, bool has_caught_up) const {
  const wal::LogPosition end = environment_.get_flush_position();
  if (!has_caught_up) {
    return reply.highest_durable_lsn > end.lsn;
  }
  const bool follows_other_node = primary_id != kNoNode && primary_id != sender_id;
  const EpochReport& report = reply.epoch_report;
  if (report.term == 0) {  // The peer has no report about this node.
    return reply.highest_durable_lsn > end.lsn && get_history_epoch(state_.term) == 0 &&
           !follows_other_node;
  }
  return report.durable_lsn > end.lsn &&
         (follows_other_node ? report.term == state_.term
                             : get_history_epoch(report.term) >= get_history_epoch(end.term));
}

void DiskVerifier::set_recovery_target(Lsn primary_end_lsn) {
  if (boot_state_.is_complete || recovery_target_lsn_) {
    return;
  }
  const bool intersects_every_election =
      is_quorum(cluster_.get_announced_membership(), Quorum::kRecovery,
                [&](NodeId id) { return cluster_.get_member(id).has_confirmed_term; });
  // A provisional voter has learned the term of every node that it can have voted for.
  if (intersects_every_election || is_provisional_voter_ || forced_term_ == state_.term) {
    recovery_target_lsn_ = primary_end_lsn;
  }
}

bool DiskVerifier::is_disk_verified() const {
  if (boot_state_.is_complete) {
    return forced_term_ == state_.term ||
           cluster_.has_quorum(cluster_.get_announced_membership(), Quorum::kElection,
                               &MemberState::has_replied);
  }
  if (state_.term == 0) {
    // In a new cluster there is nothing to forget. Only all members together can prove that.
    return cluster_.has_quorum(cluster_.get_announced_membership(), Quorum::kUnanimous,
                               &MemberState::has_reported_term_zero);
  }
  return recovery_target_lsn_ && environment_.get_flush_position().lsn >= *recovery_target_lsn_;
}

// Returns the configured members that were added after every known membership and have not replied.
// Without a BootScopedState, they may be all that shows that the disk is a copy from before their
// addition.
std::vector<Member> DiskVerifier::list_unconfirmed_members() const {
  std::vector<Member> members = configuration_.initial_members;
  std::erase_if(members, [&](const Member& member) {
    return boot_state_.is_complete || member.id <= cluster_.get_announced_membership().highest_id ||
           cluster_.get_states().at(member.id).has_replied;
  });
  return members;
}

void DiskVerifier::become_voter() {
  is_voter_ = true;
  is_provisional_voter_ = false;
  state_.is_recovering = false;
  recovery_target_lsn_.reset();
  boot_state_.flush_position = environment_.get_flush_position();
  std::atomic_signal_fence(std::memory_order_release);
  boot_state_.is_complete = true;
}

// Each commit that this disk may have forgotten is also in the log of another voter, and so in
// every log that is at least as new as all of theirs.
bool DiskVerifier::can_vote_for(wal::LogPosition log_end) const {
  const auto is_newest_log = [&](const Membership& membership) {
    return cluster_.has_quorum(membership, Quorum::kUnanimous, [&](const MemberState& peer) {
      return peer.reported_log_end && *peer.reported_log_end <= log_end;
    });
  };
  return is_voter_ ||
         (is_provisional_voter_ && is_newest_log(cluster_.get_announced_membership()) &&
          std::ranges::all_of(cluster_.get_divergent_memberships(), is_newest_log));
}

std::optional<DiskWait> DiskVerifier::find_disk_wait() const {
  if (boot_state_.is_complete || recovery_target_lsn_ ||
      environment_.get_insert_position().term == 0 ||
      !cluster_.has_quorum(cluster_.get_announced_membership(), Quorum::kElection,
                           &MemberState::is_connected)) {
    return std::nullopt;
  }
  DiskWait wait;
  for (const Member& member : cluster_.get_announced_membership().members) {
    if (member.id != configuration_.node_id && member.has_vote() &&
        !cluster_.get_states().at(member.id).is_connected) {
      wait.absent_names.push_back(member.name);
    }
  }
  for (const Member& member : list_unconfirmed_members()) {
    wait.absent_names.push_back(member.name);
  }
  if (!state_.is_recovering) {
    return wait.absent_names.empty() ? std::nullopt : std::optional(wait);
  }
  const bool can_peers_elect =
      is_quorum(cluster_.get_announced_membership(), Quorum::kElection, [&](NodeId id) {
        return cluster_.get_states().at(id).is_connected &&
               !cluster_.get_states().at(id).is_recovering;
      });
  wait.recovery_cause = recovery_cause_;
  return can_peers_elect ? std::nullopt : std::optional(wait);
}

}  // namespace walshift::consensus
