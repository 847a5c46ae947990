// Detects that the primary's disk, replay or network is degraded, and chooses a better successor.

#include <algorithm>

#include "consensus/consensus.h"

namespace walshift::consensus {
namespace {

// How long a slow read keeps a node from succeeding a degraded primary.
constexpr Duration kSlowReadPenalty = 30s;

}  // namespace

// Time counts only while a standby has applied what this node could apply too, so WAL that is slow
// to apply on every node causes no election.
void Consensus::update_replay_stall(bool is_disk_stalled, TimePoint now) {
  const ReplayProgress progress = environment_.get_replay_progress();
  const bool has_pending_records =
      progress.applied_lsn <
      std::min(commit_lsn_, is_disk_stalled ? kMaxLsn : environment_.get_flush_position().lsn);
  const bool is_standby_ahead = std::ranges::any_of(members_, [&](const auto& entry) {
    return entry.second.progress.acknowledgment.applied_lsn > progress.applied_lsn;
  });
  const bool has_progressed = std::exchange(replay_progress_, progress) != progress;
  if (has_progressed || !has_pending_records || !is_standby_ahead) {
    replay_stall_start_ = now;
  }
  // Only progress ends a stall, so a stalled node that is elected again transfers at once.
  is_replay_stalled_ |= replay_stall_start_ < now - get_stall_timeout();
  is_replay_stalled_ &= !has_progressed;
}

bool Consensus::has_applied_term_start(const MemberState& peer) const {
  return primary_history_.get_term_at(peer.progress.acknowledgment.applied_lsn) == state_.term;
}

// A new primary accepts writes only after it has applied its backlog. Measures for how long a
// standby could have accepted them instead.
void Consensus::update_takeover_delay() {
  const Lsn applied_lsn = replay_progress_.applied_lsn;
  const bool is_delayed =
      primary_history_.get_term_at(applied_lsn) < state_.term &&
      applied_lsn < environment_.get_flush_position().lsn &&
      std::ranges::any_of(
          members_, [&](const auto& entry) { return has_applied_term_start(entry.second); });
  takeover_delay_ = is_delayed ? takeover_delay_ + configuration_.heartbeat_interval : 0s;
}

// Counts heartbeats instead of time, so that a pause of the process is no stall.
void Consensus::update_read_stall(TimePoint now) {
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
void Consensus::compare_syncs(TimePoint now) {
  const Lsn flush_lsn = environment_.get_flush_position().lsn;
  const SyncSample previous =
      std::exchange(sync_sample_, {environment_.get_insert_position().lsn, commit_lsn_, flush_lsn});
  const bool is_late = flush_lsn < previous.commit_lsn;
  bool has_faster_peer = false;
  for (const Member& member : membership_.members) {
    MemberState::Progress& progress = get_member(member.id).progress;
    const bool is_peer_late = progress.acknowledgment.flush_position.lsn < previous.insert_lsn;
    progress.late_sync_at = is_peer_late ? now : progress.late_sync_at;
    const int weight = is_late && !is_peer_late ? 1 : -4;
    progress.sync_advantage =
        std::clamp<Duration>(progress.sync_advantage + weight * configuration_.heartbeat_interval,
                             0s, get_stall_timeout());
    has_faster_peer |= progress.sync_advantage == get_stall_timeout();
  }
  // The write of one large record is not a slow sync.
  are_syncs_slow_ = has_faster_peer && (are_syncs_slow_ || flush_lsn > previous.flush_lsn);
}

bool Consensus::can_standbys_elect(TimePoint now) const {
  return is_quorum(membership_, Quorum::kElection, [&](NodeId id) {
    return id != configuration_.node_id &&
           members_.at(id).is_responsive_voter(now - get_lease_duration());
  });
}

bool Consensus::are_standby_links_lossless() const {
  size_t lossless_count = 0;
  for (const auto& [id, member] : members_) {
    if (id != configuration_.node_id && id != primary_id_ && member.is_connected &&
        !announced_membership_.has_non_voter(id)) {
      if (environment_.get_link_quality(id) != LinkQuality::kLossless) {
        return false;
      }
      ++lossless_count;
    }
  }
  return lossless_count > 0;
}

// Returns whether every commit needs a link that loses packets, in either direction.
bool Consensus::are_own_links_lossy() const {
  return has_quorum(membership_, Quorum::kCommit, &MemberState::is_connected) &&
         !has_quorum(membership_, Quorum::kCommit, [&](const MemberState& peer) {
           const Acknowledgment& report = peer.progress.acknowledgment;
           return peer.is_connected && !report.has_lossy_primary_link &&
                  environment_.get_link_quality(peer.id) != LinkQuality::kLossy;
         });
}

void Consensus::update_degradation(TimePoint now) {
  using enum Degradation;
  const bool is_disk_stalled = environment_.get_disk_wait_start() < now - get_stall_timeout();
  update_replay_stall(is_disk_stalled, now);
  update_read_stall(now);
  compare_syncs(now);
  update_takeover_delay();
  resignation_policy_.add_sample({now, environment_.get_insert_position().lsn, commit_lsn_,
                                  now < lease_expiry_, environment_.get_cpu_load()});
  const bool is_takeover_slow = takeover_delay_ >= configuration_.election_timeout;
  was_elected_with_full_disk_ &= environment_.is_disk_full();
  lossy_link_duration_ =
      are_own_links_lossy() ? lossy_link_duration_ + configuration_.heartbeat_interval : 0s;
  const bool is_read_stalled = read_stall_duration_ >= configuration_.election_timeout;
  // Commits continue on the standbys' disks, but an election that needs this node's vote would wait
  // for its disk.
  const bool has_sync_fault = (is_disk_stalled || are_syncs_slow_) && can_standbys_elect(now);
  const bool must_resign = declines_leadership_ || !membership_.has_voter(configuration_.node_id);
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

std::string_view Consensus::get_stall_cause() const {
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

bool Consensus::is_better_primary(const MemberState& peer, TimePoint now) const {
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
      return has_usable_disk && progress.late_sync_at < now - get_stall_timeout();
    case Degradation::kWriteStall:
      return has_usable_disk && report.flush_position.lsn > sync_sample_.flush_lsn;
    case Degradation::kSlowSyncs:
      return has_usable_disk && progress.sync_advantage == get_stall_timeout();
    case Degradation::kFullDisk:
      return has_usable_disk;
    case Degradation::kLossyLinks:
      return has_usable_disk && report.has_lossless_links && !report.has_cold_caches;
    case Degradation::kColdCaches:
      return has_usable_disk && peer.version >= kFormatVersion4 && !report.has_cold_caches &&
             report.applied_lsn + kReplayLagMargin >= commit_lsn_;
  }
}

bool Consensus::is_better_successor(const Acknowledgment& report,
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

NodeId Consensus::choose_successor(TimePoint now) const {
  const MemberState* successor = nullptr;
  for (const Member& member : membership_.members) {
    const MemberState& peer = members_.at(member.id);
    if (membership_.has_voter(peer.id) && peer.is_responsive_voter(now - get_lease_duration()) &&
        !peer.progress.is_lagging && is_better_primary(peer, now) &&
        (successor == nullptr ||
         is_better_successor(peer.progress.acknowledgment, successor->progress.acknowledgment))) {
      successor = &peer;
    }
  }
  return successor == nullptr ? kNoNode : successor->id;
}

// An ordinary transfer needs the WAL to reach the successor within a lease, which is what an
// impaired primary cannot achieve. So this closes the log at once.
void Consensus::begin_resignation_if_needed(TimePoint now) {
  const auto impairment = resignation_policy_.get_impairment();
  if (impairment == ResignationPolicy::Impairment::kNone ||
      (transfer_ && transfer_->is_log_closed)) {
    return;
  }
  const MemberState* successor = nullptr;
  for (const auto& [id, peer] : members_) {
    const Acknowledgment& report = peer.progress.acknowledgment;
    if (resignation_policy_.is_successor(peer, impairment, now) && !report.has_full_disk &&
        (successor == nullptr || is_better_successor(report, successor->progress.acknowledgment))) {
      successor = &peer;
    }
  }
  if (successor == nullptr) {
    return;
  }
  resignation_policy_.record_resignation(now);
  environment_.end_term();
  transfer_ = {.successor_id = successor->id,
               .target_lsn = environment_.get_insert_position().lsn,
               .deadline = now + get_lease_duration(),
               .is_log_closed = true,
               .is_forced = true};
}

void Consensus::begin_transfer_if_needed(TimePoint now) {
  if (const NodeId successor_id = choose_successor(now); successor_id != kNoNode) {
    // With cold caches, transactions queue for the disk for longer than prepare_transfer holds
    // them.
    const bool can_transactions_finish =
        degradation_ > Degradation::kReadStall && degradation_ != Degradation::kColdCaches;
    begin_transfer(successor_id, now, can_transactions_finish);
  }
}

// The next term would block this node on its disk before it has learned the successor and the
// outcome of its last commits. So it follows without saving the term, and sends nothing meanwhile:
// to its peers, that equals lost messages.
void Consensus::defer_saving_if_degraded(TimePoint now) {
  if (is_disk_degraded_ && can_standbys_elect(now)) {
    saving_deferred_until_ = now + configuration_.election_timeout;
  }
}

void Consensus::expire_save_deferral(TimePoint now) {
  if (saving_deferred_until_ <= now) {
    saving_deferred_until_.reset();
  }
}

}  // namespace walshift::consensus
