// How a standby finds out whether it would be a better primary than an impaired one.

#include "consensus/consensus.h"

namespace walshift::consensus {

// Call it before record_heartbeat. The standbys ping each other only while the primary asks.
void Consensus::update_fitness(const Heartbeat& heartbeat, TimePoint now) {
  const Lsn end_lsn = environment_.get_insert_position().lsn;
  const bool is_stream_idle =
      !fitness_.begin_sample(end_lsn, resignation_policy_.has_resigned(now));
  if (!heartbeat.is_impaired || !disk_.is_voter()) {
    return;
  }
  for (const Member& member : cluster_.get_logged_membership().members) {
    if (member.id != configuration_.node_id && member.id != primary_id_ && !member.is_non_voter()) {
      send_message(member.id, Ping{now});
      TimePoint& unanswered_ping_at = cluster_.get_member(member.id).unanswered_ping_at;
      unanswered_ping_at = std::min(unanswered_ping_at, now);
    }
  }
  fitness_.evaluate_fitness(
      primary_id_, is_stream_idle && end_lsn < primary_report_.end_lsn && !has_backlog(), now);
}

void Consensus::process_message(MemberState& sender, const Ping& ping, TimePoint /*now*/) {
  if (disk_.is_voter()) {
    send_message(sender.id, Pong{ping.sent_at});
  }
}

void Consensus::process_message(MemberState& sender, const Pong& pong, TimePoint now) const {
  sender.pong_received_at = now;
  sender.unanswered_ping_at = kNoDeadline;
  sender.was_pong_prompt = pong.ping_sent_at > now - configuration_.heartbeat_interval;
}

}  // namespace walshift::consensus
