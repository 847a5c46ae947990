#include "consensus/degradation_policy.h"

#include <algorithm>

#include "consensus/quorum.h"

namespace walshift::consensus {
namespace {

// How long a slow read keeps a node from succeeding a degraded primary.
constexpr Duration kSlowReadPenalty = 30s;

}  // namespace

void DegradationPolicy::begin_election(bool is_transfer, bool has_cold_caches, TimePoint now) {
  // Undoing a transfer could pass leadership back and forth.
  was_elected_with_full_disk_ = !is_transfer && environment_.is_disk_full();
  // A cold node can have the only log that wins. A transfer to it is deliberate, and stands.
  cold_transfer_deadline_ =
      has_cold_caches && !is_transfer ? now + configuration_.get_stall_timeout() : kNever;
}

// Time counts only while a standby has applied what this node could apply too, so WAL that is slow
// to apply on every node causes no election.
void DegradationPolicy::update_replay_stall(bool is_disk_stalled, Lsn commit_lsn, TimePoint now) {
  const ReplayProgress progress = environment_.get_replay_progress();
  const bool has_pending_records =
      progress.applied_lsn <
      std::min(commit_lsn, is_disk_stalled ? kMaxLsn : environment_.get_flush_position().lsn);
  const bool is_standby_ahead = std::ranges::any_of(members_, [&](const auto& entry) {
    return entry.second.progress.acknowledgment.applied_lsn > progress.applied_lsn;
  });
  const bool has_progressed = std::exchange(replay_progress_, progress) != progress;
  if (has_progressed || !has_pending_records || !is_standby_ahead) {
    replay_stall_start_ = now;
  }
  // Only progress ends a stall, so a stalled node that is elected again transfers at once.
  is_replay_stalled_ |= replay_stall_start_ < now - configuration_.get_stall_timeout();
  is_replay_stalled_ &= !has_progressed;
}

bool DegradationPolicy::has_applied_term_start(const MemberState& peer) const {
  return history_.get_term_at(peer.progress.acknowledgment.applied_lsn) == term_;
}

// A new primary accepts writes only after it has applied its backlog. Measures for how long a
// standby could have accepted them instead.
void DegradationPolicy::update_takeover_delay() {
  const Lsn applied_lsn = replay_progress_.applied_lsn;
  const bool is_delayed =
      history_.get_term_at(applied_lsn) < term_ &&
      applied_lsn < environment_.get_flush_position().lsn &&
      std::ranges::any_of(
          members_, [&](const auto& entry) { return has_applied_term_start(entry.second); });
  takeover_delay_ = is_delayed ? takeover_delay_ + configuration_.heartbeat_interval : 0s;
}

// Counts heartbeats instead of time, so that a pause of the process is no stall.
void DegradationPolicy::update_read_stall(TimePoint now) {
  const TimePoint start_time = environment_.get_read_wait_start();
  const bool is_same_read = std::exchange(read_wait_start_, start_time) == start_time;
  read_stall_duration_ = is_same_read && start_time != kNoDeadline
                             ? read_stall_duration_ + configuration_.heartbeat_interval
                             : 0s;
  if (read_stall_duration_ >= configuration_.election_timeout / 2) {
    slow_read_at_ = now;
  }
  has_slow_reads_ = slow_read_at_ > now - kSlowReadPenalty;
}

// A standby gains only while it syncs within one heartbeat interval and this node is a whole
// interval behind the commit quorum. That needs a disk that is about twice as fast, so neither
// equal disks nor the successor's own comparison move leadership.
void DegradationPolicy::compare_syncs(Lsn commit_lsn, TimePoint now) {
  const Lsn flush_lsn = environment_.get_flush_position().lsn;
  const SyncSample previous =
      std::exchange(sync_sample_, {environment_.get_insert_position().lsn, commit_lsn, flush_lsn});
  const bool is_late = flush_lsn < previous.commit_lsn;
  bool has_faster_peer = false;
  for (const Member& member : membership_.members) {
    MemberState::Progress& progress = members_.at(member.id).progress;
    const bool is_peer_late = progress.acknowledgment.flush_position.lsn < previous.insert_lsn;
    progress.late_sync_at = is_peer_late ? now : progress.late_sync_at;
    const int weight = is_late && !is_peer_late ? 1 : -4;
    progress.faster_sync_duration = std::clamp<Duration>(
        progress.faster_sync_duration + weight * configuration_.heartbeat_interval, 0s,
        configuration_.get_stall_timeout());
    has_faster_peer |= progress.faster_sync_duration == configuration_.get_stall_timeout();
  }
  // The write of one large record is not a slow sync.
  are_syncs_slow_ = has_faster_peer && (are_syncs_slow_ || flush_lsn > previous.flush_lsn);
}

bool DegradationPolicy::can_standbys_elect(TimePoint now) const {
  return is_quorum(membership_, Quorum::kElection, [&](NodeId id) {
    return id != configuration_.node_id &&
           members_.at(id).is_responsive_voter(now - configuration_.get_lease_duration());
  });
}

// Returns whether every commit needs a link that loses packets, in either direction.
bool DegradationPolicy::are_own_links_lossy() const {
  const auto can_commit_with = [&](const auto& predicate) {
    return is_quorum(membership_, Quorum::kCommit, [&](NodeId id) {
      return id == configuration_.node_id || std::invoke(predicate, members_.at(id));
    });
  };
  return can_commit_with(&MemberState::is_connected) &&
         !can_commit_with([&](const MemberState& peer) {
           const Acknowledgment& report = peer.progress.acknowledgment;
           return peer.is_connected && !report.has_lossy_primary_link &&
                  environment_.get_link_quality(peer.id) != LinkQuality::kLossy;
         });
}

void DegradationPolicy::update_degradation(Term term, Lsn commit_lsn, bool must_resign,
                                           TimePoint now) {
  using enum Degradation;
  term_ = term;
  const bool is_disk_stalled =
      environment_.get_disk_wait_start() < now - configuration_.get_stall_timeout();
  update_replay_stall(is_disk_stalled, commit_lsn, now);
  update_read_stall(now);
  compare_syncs(commit_lsn, now);
  update_takeover_delay();
  const bool is_takeover_slow = takeover_delay_ >= configuration_.election_timeout;
  was_elected_with_full_disk_ &= environment_.is_disk_full();
  lossy_link_duration_ =
      are_own_links_lossy() ? lossy_link_duration_ + configuration_.heartbeat_interval : 0s;
  const bool is_read_stalled = read_stall_duration_ >= configuration_.election_timeout;
  // Commits continue on the standbys' disks, but an election that needs this node's vote would wait
  // for its disk.
  const bool has_sync_fault = (is_disk_stalled || are_syncs_slow_) && can_standbys_elect(now);
  const bool are_links_lossy = lossy_link_duration_ >= configuration_.election_timeout;
  is_disk_degraded_ = is_read_stalled || has_sync_fault;
  degradation_ = is_replay_stalled_              ? kReplayStall
                 : must_resign                   ? kResignation
                 : is_takeover_slow              ? kReplayLag
                 : is_read_stalled               ? kReadStall
                 : has_sync_fault                ? (is_disk_stalled ? kWriteStall : kSlowSyncs)
                 : was_elected_with_full_disk_   ? kFullDisk
                 : are_links_lossy               ? kLossyLinks
                 : now < cold_transfer_deadline_ ? kColdCaches
                                                 : kNone;
}

std::string_view DegradationPolicy::get_cause() const {
  switch (degradation_) {
    case Degradation::kNone:
    case Degradation::kResignation:
      return "";
    case Degradation::kReplayStall:
      return "WAL replay has stalled";
    case Degradation::kReplayLag:
      return "WAL replay is behind a standby's";
    case Degradation::kReadStall:
      return "a read of the row store has stalled";
    case Degradation::kWriteStall:
      return "a write to the WAL has stalled";
    case Degradation::kSlowSyncs:
      return "syncs of the WAL are slower than on the standbys";
    case Degradation::kFullDisk:
      return "the disk has been full since the election";
    case Degradation::kLossyLinks:
      return "the links to the standbys lose packets";
    case Degradation::kColdCaches:
      return "the caches lack the working set";
  }
}

bool DegradationPolicy::is_better_primary(const MemberState& peer, Lsn commit_lsn,
                                          TimePoint now) const {
  const MemberState::Progress& progress = peer.progress;
  const Acknowledgment& report = progress.acknowledgment;
  const bool has_usable_disk = !report.has_slow_reads && !report.has_full_disk;
  // Only a primary that cannot continue at all returns the role to a node that has resigned.
  if (report.fitness.has_resigned && degradation_ > Degradation::kResignation) {
    return false;
  }
  switch (degradation_) {
    case Degradation::kNone:
      return false;
    case Degradation::kReplayStall:
      return report.applied_lsn > replay_progress_.applied_lsn;
    case Degradation::kResignation:
      return true;
    case Degradation::kReplayLag:
      return has_usable_disk && has_applied_term_start(peer);
    case Degradation::kReadStall:
      return has_usable_disk && progress.late_sync_at < now - configuration_.get_stall_timeout();
    case Degradation::kWriteStall:
      return has_usable_disk && report.flush_position.lsn > sync_sample_.flush_lsn;
    case Degradation::kSlowSyncs:
      return has_usable_disk && progress.faster_sync_duration == configuration_.get_stall_timeout();
    case Degradation::kFullDisk:
      return has_usable_disk;
    case Degradation::kLossyLinks:
      return has_usable_disk && report.has_lossless_links && !report.has_cold_caches;
    case Degradation::kColdCaches:
      return has_usable_disk && peer.version >= kFormatVersion4 && !report.has_cold_caches &&
             report.applied_lsn + kReplayLagMargin >= commit_lsn;
  }
}

bool DegradationPolicy::is_better_successor(const Acknowledgment& report,
                                            const Acknowledgment& other) const {
  if (report.has_full_disk != other.has_full_disk) {
    return other.has_full_disk;
  }
  // A standby's replay may have stalled a little later, so after a stall any difference counts.
  const Lsn margin = is_replay_stalled_ ? 1 : kReplayLagMargin;
  if (report.applied_lsn >= other.applied_lsn + margin) {
    return true;
  }
  return other.applied_lsn < report.applied_lsn + margin && other.has_cold_caches &&
         !report.has_cold_caches;
}

NodeId DegradationPolicy::choose_successor(Lsn commit_lsn, TimePoint now) const {
  const MemberState* successor = nullptr;
  for (const Member& member : membership_.members) {
    const MemberState& peer = members_.at(member.id);
    if (membership_.has_voter(peer.id) &&
        peer.is_responsive_voter(now - configuration_.get_lease_duration()) &&
        !peer.progress.is_lagging && is_better_primary(peer, commit_lsn, now) &&
        (successor == nullptr ||
         is_better_successor(peer.progress.acknowledgment, successor->progress.acknowledgment))) {
      successor = &peer;
    }
  }
  return successor == nullptr ? kNoNode : successor->id;
}

}  // namespace walshift::consensus
