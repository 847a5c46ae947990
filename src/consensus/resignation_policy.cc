#include "consensus/resignation_policy.h"

#include "consensus/quorum.h"
#include "consensus/replay_progress.h"

namespace walshift::consensus {

// Counts samples instead of time, so that a pause of the process is no stall.
void ResignationPolicy::add_sample(const Sample& sample) {
  TermState& state = term_state_;
  const Sample previous = std::exchange(state.sample, sample);
  // A late heartbeat loses the lease by itself. Only cpu_load tells whether overload delayed it.
  const bool is_punctual = sample.time < previous.time + heartbeat_interval_ * 3 / 2;
  state.is_lease_lost =
      (std::exchange(state.has_lease_gap, false) || !sample.has_lease) && is_punctual;
  state.is_commit_stalled =
      sample.commit_lsn == previous.commit_lsn && sample.commit_lsn < previous.insert_lsn;
  const auto update_duration = [&](Duration& duration, bool is_present, Impairment impairment) {
    duration =
        is_present && has_successor(impairment, sample.time) ? duration + heartbeat_interval_ : 0s;
  };
  update_duration(state.lease_loss_duration, state.is_lease_lost, Impairment::kLeaseLoss);
  update_duration(state.commit_stall_duration, state.is_commit_stalled, Impairment::kCommitStall);
}

bool ResignationPolicy::is_impaired() const {
  return term_state_.is_lease_lost || term_state_.is_commit_stalled ||
         term_state_.sample.cpu_load.is_starved;
}

ResignationPolicy::Impairment ResignationPolicy::get_impairment() const {
  const Duration timeout = election_timeout_ * 5 / 6;
  // A standby sees no progress until a whole record has arrived.
  const Sample& sample = term_state_.sample;
  const uint64_t pending_size = sample.insert_lsn - std::min(sample.commit_lsn, sample.insert_lsn);
  const Duration stall_timeout =
      timeout + 1ms * static_cast<int64_t>(pending_size / kMinBytesPerMillisecond);
  return term_state_.lease_loss_duration >= timeout           ? Impairment::kLeaseLoss
         : term_state_.commit_stall_duration >= stall_timeout ? Impairment::kCommitStall
         : term_state_.sample.cpu_load.is_starved             ? Impairment::kCpuStarvation
                                                              : Impairment::kNone;
}

std::string_view ResignationPolicy::get_resignation_cause(TimePoint now) const {
  switch (has_resigned(now) ? resignation_cause_ : Impairment::kNone) {
    case Impairment::kNone:
      return "";
    case Impairment::kCpuStarvation:
      return "the host starves this process of CPU time";
    case Impairment::kLeaseLoss:
      return "the standbys' acknowledgments arrive too late to renew the lease";
    case Impairment::kCommitStall:
      return "heartbeats reach the standbys, but WAL does not";
  }
}

bool ResignationPolicy::is_standby(const MemberState& peer) const {
  return peer.id != own_id_ && membership_.has_voter(peer.id) && peer.is_connected &&
         peer.progress.acknowledgment.is_voter;
}

bool ResignationPolicy::has_successor(Impairment impairment, TimePoint now) const {
  return std::ranges::any_of(
      states_, [&](const auto& entry) { return is_successor(entry.second, impairment, now); });
}

// Returns whether the report of `peer` places the cause of `impairment` at this node.
bool ResignationPolicy::is_unaffected(const MemberState& peer, Impairment impairment) const {
  const Fitness& fitness = peer.progress.acknowledgment.fitness;
  const CpuLoad& own_load = term_state_.sample.cpu_load;
  switch (impairment) {
    case Impairment::kNone:
      return false;
    case Impairment::kLeaseLoss:
      return fitness.can_elect;
    case Impairment::kCommitStall:
      return fitness.is_waiting_for_wal;
    case Impairment::kCpuStarvation:
      return fitness.can_elect && 4 * fitness.cpu_delay_percent <= own_load.delay_percent;
  }
}

bool ResignationPolicy::is_successor(const MemberState& peer, Impairment impairment,
                                     TimePoint now) const {
  const Acknowledgment& report = peer.progress.acknowledgment;
  const auto is_responsive = [&](NodeId id) {
    return is_standby(states_.at(id)) &&
           states_.at(id).is_responsive_voter(now - 3 * heartbeat_interval_);
  };
  // The fault can also silence standbys that `peer` still reaches. But after a pause of this
  // process, a silent standby's report may only be unread.
  const auto could_acknowledge = [&](NodeId id) {
    return is_responsive(id) ? is_unaffected(states_.at(id), impairment)
                             : id != own_id_ && (impairment != Impairment::kCpuStarvation ||
                                                 !states_.at(id).is_connected);
  };
  if (!is_responsive(peer.id) || !report.fitness.can_elect || report.fitness.has_resigned ||
      !is_unaffected(peer, impairment) ||
      !is_quorum(membership_, Quorum::kCommit, could_acknowledge)) {
    return false;
  }
  const bool has_peer_resigned = std::ranges::any_of(states_, [](const auto& entry) {
    return entry.second.progress.acknowledgment.fitness.has_resigned;
  });
  // A node that has resigned can win again by its longer log, so two could alternate.
  if (impairment != Impairment::kCpuStarvation) {
    return !has_peer_resigned || !has_resigned(now);
  }
  // Overload would follow the role. So the successor needs more CPU time than this node gets, and a
  // starvation that has followed the role once is taken for overload.
  return 2 * uint64_t{report.fitness.cpu_limit_millicores} >=
             3 * uint64_t{term_state_.sample.cpu_load.used_millicores} &&
         report.applied_lsn + kReplayLagMargin >= term_state_.sample.commit_lsn &&
         !has_peer_resigned;
}

NodeId ResignationPolicy::find_electable_standby(NodeId successor_id) const {
  const auto get_log_end = [&](NodeId id) {
    return states_.at(id).progress.acknowledgment.flush_position;
  };
  const auto is_electable = [&](NodeId candidate_id) {
    return is_standby(states_.at(candidate_id)) &&
           is_quorum(membership_, Quorum::kElection, [&](NodeId id) {
             return id != own_id_ && get_log_end(id) <= get_log_end(candidate_id);
           });
  };
  if (is_electable(successor_id)) {
    return successor_id;
  }
  const auto member = std::ranges::find_if(membership_.members, is_electable, &Member::id);
  return member == membership_.members.end() ? successor_id : member->id;
}

}  // namespace walshift::consensus
