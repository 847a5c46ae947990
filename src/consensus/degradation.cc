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
  return membership_.find_quorum_value(get_election_quorum, [&](NodeId id) {
    return id != configuration_.node_id &&
           members_.at(id).is_responsive_voter(now - get_lease_duration());
  });
}

bool Consensus::are_standby_links_lossless() const {
  size_t lossless_count = 0;
  for (const auto& [id, member] : members_) {
    if (id != configuration_.node_id && id != primary_id_ && member.is_connected) {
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
  return has_quorum(membership_, get_commit_quorum, &MemberState::is_connected) &&
         !has_quorum(membership_, get_commit_quorum, [&](const MemberState& peer) {
           const Acknowledgment& report = peer.progress.acknowledgment;
           return peer.is_connected && !report.has_lossy_primary_link &&
                  environment_.get_link_quality(peer.id) != LinkQuality::kLossy;
         });
}

<<<<<<< HEAD
void Consensus::begin_transfer_if_needed(TimePoint now) {
||||||| f3cb858 (Restore the tree of 0.2.0)
void Consensus::begin_transfer_if_needed(TimePoint now) {
=======
void Consensus::update_degradation(TimePoint now) {
  using enum Degradation;
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
  const bool is_disk_stalled = environment_.get_disk_wait_start() < now - get_stall_timeout();
  update_replay_stall(is_disk_stalled, now);
  update_read_stall(now);
  compare_syncs(now);
<<<<<<< HEAD
  update_takeover_delay();
  const bool is_takeover_slow = takeover_delay_ >= configuration_.election_timeout;
||||||| f3cb858 (Restore the tree of 0.2.0)
=======
  lossy_link_duration_ =
      are_own_links_lossy() ? lossy_link_duration_ + configuration_.heartbeat_interval : 0s;
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
  const bool is_read_stalled = read_stall_duration_ >= configuration_.election_timeout;
  // Commits continue on the standbys' disks, but an election that needs this node's vote would wait
  // for its disk.
  const bool has_sync_fault = (is_disk_stalled || are_syncs_slow_) && can_standbys_elect(now);
  const bool must_resign = declines_leadership_ || !membership_.has_voter(configuration_.node_id);
  const bool are_links_lossy = lossy_link_duration_ >= configuration_.election_timeout;
  is_disk_degraded_ = is_read_stalled || has_sync_fault;
<<<<<<< HEAD
  was_elected_with_full_disk_ &= environment_.is_disk_full();
  lossy_link_duration_ =
      are_own_links_lossy() ? lossy_link_duration_ + configuration_.heartbeat_interval : 0s;
  const bool are_links_lossy = lossy_link_duration_ >= configuration_.election_timeout;
  const std::string_view sync_fault = is_disk_stalled
                                          ? "a write to the WAL has stalled"
                                          : "syncs of the WAL are slower than on the standbys";
  stall_cause_ = is_read_stalled               ? "a read of the row store has stalled"
                 : is_replay_stalled_          ? "WAL replay has stalled"
                 : is_takeover_slow            ? "WAL replay is behind a standby's"
                 : has_sync_fault              ? sync_fault
                 : was_elected_with_full_disk_ ? "the disk has been full since the election"
                 : are_links_lossy             ? "the links to the standbys lose packets"
                                               : "";
  if (stall_cause_.empty() && !declines_leadership_ &&
      membership_.has_voter(configuration_.node_id)) {
    return;
||||||| f3cb858 (Restore the tree of 0.2.0)
  stall_cause_ = is_read_stalled      ? "a read of the row store has stalled"
                 : is_replay_stalled_ ? "WAL replay has stalled"
                 : !has_sync_fault    ? ""
                 : is_disk_stalled    ? "a write to the WAL has stalled"
                                      : "syncs of the WAL are slower than on the standbys";
  if (stall_cause_.empty() && !declines_leadership_ &&
      membership_.has_voter(configuration_.node_id)) {
    return;
=======
  degradation_ = is_replay_stalled_              ? kReplayStall
                 : must_resign                   ? kResignation
                 : is_read_stalled               ? kReadStall
                 : has_sync_fault                ? (is_disk_stalled ? kWriteStall : kSlowSyncs)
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
    case Degradation::kReadStall:
      return "a read of the row store has stalled";
    case Degradation::kWriteStall:
      return "a write to the WAL has stalled";
    case Degradation::kSlowSyncs:
      return "syncs of the WAL are slower than on the standbys";
    case Degradation::kLossyLinks:
      return "the links to the standbys lose packets";
    case Degradation::kColdCaches:
      return "the caches lack the working set";
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
  }
<<<<<<< HEAD
  // Such a primary cannot serve at all, so any successor that is ahead is better.
  const bool must_resign =
      is_replay_stalled_ || declines_leadership_ || !membership_.has_voter(configuration_.node_id);
  const auto is_better_primary = [&](const MemberState& peer) {
    const MemberState::Progress& progress = peer.progress;
    const Acknowledgment& report = progress.acknowledgment;
    if (report.has_slow_reads || report.has_full_disk) {
      return false;
    }
    if (is_takeover_slow) {
      return has_applied_term_start(peer);
    }
    if (!is_disk_degraded_) {
      // An earlier version does not report a full disk.
      return was_elected_with_full_disk_ ? peer.version >= kFormatVersion3
                                         : report.has_lossless_links;
    }
    return is_read_stalled   ? progress.late_sync_at < now - get_stall_timeout()
           : is_disk_stalled ? report.flush_position.lsn > sync_sample_.flush_lsn
                             : progress.sync_advantage == get_stall_timeout();
  };
  // A standby's replay may have stalled a little later, so after a replay stall the one that has
  // applied the most is chosen.
  Lsn required_applied_lsn = is_replay_stalled_ ? replay_progress_.applied_lsn + 1 : kInvalidLsn;
  NodeId successor_id = kNoNode;
  for (const Member& member : membership_.members) {
    const MemberState& peer = get_member(member.id);
||||||| f3cb858 (Restore the tree of 0.2.0)
  // Such a primary cannot serve at all, so any successor that is ahead is better.
  const bool must_resign =
      is_replay_stalled_ || declines_leadership_ || !membership_.has_voter(configuration_.node_id);
  const auto has_better_disk = [&](const MemberState::Progress& progress) {
    return !progress.acknowledgment.has_slow_reads &&
           (is_read_stalled   ? progress.late_sync_at < now - get_stall_timeout()
            : is_disk_stalled ? progress.acknowledgment.flush_position.lsn > sync_sample_.flush_lsn
                              : progress.sync_advantage == get_stall_timeout());
  };
  // A standby's replay may have stalled a little later, so after a replay stall the one that has
  // applied the most is chosen.
  Lsn required_applied_lsn = is_replay_stalled_ ? replay_progress_.applied_lsn + 1 : kInvalidLsn;
  NodeId successor_id = kNoNode;
  for (const Member& member : membership_.members) {
    const MemberState& peer = get_member(member.id);
=======
}

bool Consensus::is_better_primary(const MemberState::Progress& progress, TimePoint now) const {
  const Acknowledgment& report = progress.acknowledgment;
  switch (degradation_) {
    case Degradation::kNone:
      return false;
    case Degradation::kReplayStall:
      return report.applied_lsn > replay_progress_.applied_lsn;
    case Degradation::kResignation:
      return true;
    case Degradation::kReadStall:
      return !report.has_slow_reads && progress.late_sync_at < now - get_stall_timeout();
    case Degradation::kWriteStall:
      return !report.has_slow_reads && report.flush_position.lsn > sync_sample_.flush_lsn;
    case Degradation::kSlowSyncs:
      return !report.has_slow_reads && progress.sync_advantage == get_stall_timeout();
    case Degradation::kLossyLinks:
      return !report.has_slow_reads && report.has_lossless_links && !report.has_cold_caches;
    case Degradation::kColdCaches:
      return !report.has_slow_reads && !report.has_cold_caches;
  }
}

NodeId Consensus::choose_successor(TimePoint now) const {
  // A standby's replay may have stalled a little later, so the one that has applied the most wins.
  const auto get_rank = [&](const MemberState& peer) {
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
    const Acknowledgment& report = peer.progress.acknowledgment;
    return std::pair(is_replay_stalled_ ? report.applied_lsn : kInvalidLsn,
                     !report.has_cold_caches);
  };
  const MemberState* successor = nullptr;
  for (const Member& member : membership_.members) {
    const MemberState& peer = members_.at(member.id);
    if (membership_.has_voter(peer.id) && peer.is_responsive_voter(now - get_lease_duration()) &&
<<<<<<< HEAD
        !peer.progress.is_lagging && (must_resign || is_better_primary(peer)) &&
        report.applied_lsn >= required_applied_lsn) {
      // A standby with a full disk is the last choice.
      if (report.has_full_disk) {
        successor_id = successor_id == kNoNode ? peer.id : successor_id;
      } else {
        successor_id = peer.id;
        required_applied_lsn = report.applied_lsn + (is_replay_stalled_ ? 1 : kReplayLagMargin);
      }
||||||| f3cb858 (Restore the tree of 0.2.0)
        !peer.progress.is_lagging && (must_resign || has_better_disk(peer.progress)) &&
        report.applied_lsn >= required_applied_lsn) {
      successor_id = peer.id;
      required_applied_lsn = is_replay_stalled_ ? report.applied_lsn + 1 : kMaxLsn;
=======
        !peer.progress.is_lagging && is_better_primary(peer.progress, now) &&
        (successor == nullptr || get_rank(peer) > get_rank(*successor))) {
      successor = &peer;
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
    }
  }
<<<<<<< HEAD
  if (successor_id != kNoNode) {
    const bool can_transactions_finish = !is_read_stalled && !is_takeover_slow && !must_resign;
||||||| f3cb858 (Restore the tree of 0.2.0)
  if (successor_id != kNoNode) {
    const bool can_transactions_finish = has_sync_fault && !is_read_stalled && !must_resign;
=======
  return successor == nullptr ? kNoNode : successor->id;
}

void Consensus::begin_transfer_if_needed(TimePoint now) {
  if (const NodeId successor_id = choose_successor(now); successor_id != kNoNode) {
    // With cold caches, transactions queue for the disk for longer than prepare_transfer holds
    // them.
    const bool can_transactions_finish =
        degradation_ > Degradation::kReadStall && degradation_ != Degradation::kColdCaches;
>>>>>>> parent of f3cb858 (Restore the tree of 0.2.0)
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
