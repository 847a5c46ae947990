#include "consensus/fitness_monitor.h"

namespace walshift::consensus {

void FitnessMonitor::sample_conditions(NodeId primary_id) {
  has_cold_caches_ = environment_.has_cold_caches();
  has_lossy_primary_link_ = environment_.get_link_quality(primary_id) == LinkQuality::kLossy;
  has_lossless_links_ = are_standby_links_lossless(primary_id);
}

bool FitnessMonitor::are_standby_links_lossless(NodeId primary_id) const {
  size_t lossless_count = 0;
  for (const auto& [id, member] : cluster_.get_states()) {
    if (id != configuration_.node_id && id != primary_id && member.is_connected &&
        !cluster_.get_announced_membership().has_non_voter(id)) {
      if (environment_.get_link_quality(id) != LinkQuality::kLossless) {
        return false;
      }
      ++lossless_count;
    }
  }
  return lossless_count > 0;
}

bool FitnessMonitor::is_fit_to_lead(Lsn commit_lsn) const {
  return can_be_elected_ && !declines_leadership_ && !has_cold_caches_ &&
         !has_lossy_primary_link_ && !environment_.is_disk_full() &&
         !environment_.get_cpu_load().is_starved &&
         environment_.get_replay_progress().applied_lsn >= commit_lsn;
}

bool FitnessMonitor::begin_sample(Lsn end_lsn, bool has_resigned) {
  fitness_ = {.has_resigned = has_resigned};
  return std::exchange(insert_lsn_at_heartbeat_, end_lsn) != end_lsn;
}

void FitnessMonitor::evaluate_fitness(NodeId primary_id, bool lacks_wal, TimePoint now) {
  const auto has_fast_link = [&](const MemberState& peer) {
    return peer.id != primary_id && peer.is_connected && peer.was_pong_prompt &&
           peer.unanswered_ping_at > now - configuration_.heartbeat_interval &&
           peer.pong_received_at > now - configuration_.election_timeout;
  };
  fitness_.can_elect =
      can_be_elected_ && !declines_leadership_ &&
      cluster_.has_quorum(cluster_.get_logged_membership(), Quorum::kElection, has_fast_link);
  // A standby with a backlog or without credit may have paused its stream.
  fitness_.is_waiting_for_wal =
      lacks_wal && environment_.get_flush_position().lsn == insert_lsn_at_heartbeat_ &&
      !environment_.is_disk_full() &&
      environment_.get_disk_report().credit_lsn > insert_lsn_at_heartbeat_;
  fitness_.cpu_delay_percent = environment_.get_cpu_load().delay_percent;
  fitness_.cpu_limit_millicores = environment_.get_cpu_limit_millicores();
}

}  // namespace walshift::consensus
