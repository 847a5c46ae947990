// How a standby that is cut off from the primary follows it through another standby
// (journal/partial-partitions.md).

#include "consensus/consensus.h"

namespace walshift::consensus {

// A standby that hears no primary keeps sending pre-votes, which so serve as its request.
void Consensus::forward_heartbeat(const Heartbeat& heartbeat, TimePoint now) {
  for (const auto& [id, member] : cluster_.get_states()) {
    if (id != primary_id_ && id != get_upstream_id() &&
        member.pre_vote_received_at > now - get_lease_duration()) {
      send_message(id, ForwardedHeartbeat{primary_id_, heartbeat});
    }
  }
}

// It grants no lease and delays no election, because this node cannot acknowledge it. It may have
// been sent before this process started, so it also sets no target of a recovery or a catch-up.
void Consensus::process_message(MemberState& sender, const ForwardedHeartbeat& message,
                                TimePoint now) {
  const Heartbeat& heartbeat = message.heartbeat;
  const bool has_other_forwarder = forwarder_id_ != kNoNode && forwarder_id_ != sender.id &&
                                   forwarded_at_ > now - get_lease_duration();
  if (!disk_.is_voter() || history_.get_conflict() || has_other_forwarder ||
      heartbeat.term < state_.term || now < primary_timeout_at_ ||
      message.primary_id == configuration_.node_id ||
      cluster_.get_member(message.primary_id).is_connected ||
      wal::LogPosition{heartbeat.term, heartbeat.end_lsn} < history_.get_initial_log_end() ||
      (primary_id_ != message.primary_id && detect_unrelated_log(heartbeat.membership, now))) {
    return;
  }
  observe_term(heartbeat.term, now);
  if (primary_id_ != message.primary_id &&
      (primary_id_ != kNoNode || !try_follow_primary(message.primary_id, heartbeat, now))) {
    return;
  }
  forwarder_id_ = sender.id;
  forwarded_at_ = now;
  record_heartbeat(heartbeat);
}

}  // namespace walshift::consensus
