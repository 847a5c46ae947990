// How a standby finds out whether it would be a better primary than an impaired one.

#include "consensus/consensus.h"

namespace walshift::consensus {

// Call it before record_heartbeat. The standbys ping each other only while the primary asks.
void Consensus::update_fitness(const Heartbeat& heartbeat, TimePoint now) {
  const Lsn end_lsn = environment_.get_insert_position().lsn;
  const bool has_received_wal = std::exchange(insert_lsn_at_heartbeat_, end_lsn) != end_lsn;
  fitness_ = {.has_resigned = resignation_policy_.has_resigned(now)};
  if (!heartbeat.is_impaired || !is_voter_) {
    return;
  }
  for (const Member& member : membership_.members) {
    if (member.id != configuration_.node_id && member.id != primary_id_ && !member.is_non_voter()) {
      send_message(member.id, Ping{now});
      TimePoint& unanswered_ping_at = get_member(member.id).unanswered_ping_at;
      unanswered_ping_at = std::min(unanswered_ping_at, now);
    }
  }
  const auto has_fast_link = [&](const MemberState& peer) {
    return peer.id != primary_id_ && peer.is_connected && peer.was_pong_prompt &&
           peer.unanswered_ping_at > now - configuration_.heartbeat_interval &&
           peer.pong_received_at > now - configuration_.election_timeout;
  };
  fitness_.can_elect = can_be_elected_ && !declines_leadership_ &&
                       has_quorum(membership_, Quorum::kElection, has_fast_link);
  // A standby with a backlog or without credit may have paused its stream.
  fitness_.is_waiting_for_wal = !has_received_wal && end_lsn < heartbeat_end_lsn_ &&
                                environment_.get_flush_position().lsn == end_lsn &&
                                !environment_.is_disk_full() && !has_backlog() &&
                                environment_.get_disk_report().credit_lsn > end_lsn;
  fitness_.cpu_delay_percent = environment_.get_cpu_load().delay_percent;
  fitness_.cpu_limit_millicores = environment_.get_cpu_limit_millicores();
}

void Consensus::process_message(MemberState& sender, const Ping& ping, TimePoint /*now*/) {
  if (is_voter_) {
    send_message(sender.id, Pong{ping.sent_at});
  }
}

void Consensus::process_message(MemberState& sender, const Pong& pong, TimePoint now) const {
  sender.pong_received_at = now;
  sender.unanswered_ping_at = kNoDeadline;
  sender.was_pong_prompt = pong.ping_sent_at > now - configuration_.heartbeat_interval;
}

}  // namespace walshift::consensus
