// Decides when a node that has started may vote and acknowledge. Raft assumes that disks never
// forget; an empty or restored disk does, so each node first checks its own against its
// BootScopedState and its peers.

#include "consensus/consensus.h"

namespace walshift::consensus {

void Consensus::compare_disk_with_boot_state() {
  const wal::LogPosition flush_position = environment_.get_flush_position();
  if (state_.term == 0 && flush_position.term == 0) {
    boot_state_ =
        {};  // An empty disk recovers anyway, or belongs to a cluster that is created again.
  }
  history_.set_mismatched_term(std::exchange(boot_state_.mismatched_term, 0));
  const bool has_lost_vote = state_.term < boot_state_.term ||
                             (state_.term == boot_state_.term && boot_state_.voted_for != kNoNode &&
                              state_.voted_for != boot_state_.voted_for);
  // The only voter has promised no vote to anybody, so it can do without a lost vote file.
  if (cluster_.is_only_voter() && state_.term <= 1 && state_.voted_for == kNoNode &&
      flush_position.term > 0) {
    state_.is_recovering = false;
  }
  const bool is_newly_forced = state_.is_primary_forced && state_.term > boot_state_.term;
  if (!is_newly_forced && (flush_position < boot_state_.flush_position ||
                           (has_lost_vote && !cluster_.is_only_voter()))) {
    disk_.mark_disk_outdated(
        "it lacks WAL or a vote that this node confirmed since the machine booted");
  }
  if (const Term term = std::max(flush_position.term, boot_state_.term); term > state_.term) {
    state_.term = term;
    state_.voted_for = kNoNode;
  }
  boot_state_.is_complete &= !state_.is_recovering && !state_.is_primary_forced;
  if (boot_state_.is_complete) {
    advance_commit_lsn(std::min(boot_state_.commit_lsn, flush_position.lsn));
  } else {
    boot_state_.inherited_end_lsn = flush_position.lsn;
  }
  boot_state_.commit_lsn = commit_lsn_;
}

void Consensus::process_message(MemberState& sender, const Probe& probe, TimePoint /*now*/) {
  // The stream can deliver a restoration of a voter before any heartbeat does.
  const Membership& membership =
      cluster_.get_logged_membership().version > cluster_.get_announced_membership().version
          ? cluster_.get_logged_membership()
          : cluster_.get_announced_membership();
  send_message(sender.id, ProbeReply{probe.sent_at, state_.term, state_.is_recovering,
                                     sender.highest_durable_lsn, is_forced_primary_, membership,
                                     sender.epoch_report, !boot_state_.is_complete});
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
  cluster_.observe_membership(reply.membership, primary_id_ != kNoNode);
  if (!is_forced_primary_ && !state_.is_recovering &&
      disk_.is_rollback_detected(sender.id, reply, primary_id_, catch_up_lsn_ != kInvalidLsn)) {
    step_down(now);
    if (catch_up_lsn_ != kInvalidLsn) {
      disk_.restart_verification(now);
    }
    disk_.mark_disk_outdated("it lacks committed WAL that this node had reported to its peers");
    timer_deadline_ = now;
    save_state();
  }
  disk_.record_reply(sender, reply);
  try_become_voter(now);
}

void Consensus::try_become_voter(TimePoint now) {
  if (!disk_.try_become_voter(now)) {
    return;
  }
  if (state_.voted_for == kNoNode) {
    state_.voted_for = configuration_.node_id;  // Abstains, in case it has forgotten a vote.
  }
  save_state();
  const bool defers_to_first_member =
      state_.term == 0 &&
      cluster_.get_logged_membership().members.front().id != configuration_.node_id;
  // The disk and the configuration may both be copies from before the cluster grew. The newer
  // members connect within this time, unless they are down or cut off.
  const bool waits_for_newer_members = disk_.is_provisional_voter() && cluster_.is_only_voter();
  schedule_election(defers_to_first_member || waits_for_newer_members
                        ? now + configuration_.election_timeout
                        : now);
}

}  // namespace walshift::consensus
