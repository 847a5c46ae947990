#pragma once

#include "consensus/environment.h"
#include "consensus/member_state.h"

namespace walshift::consensus {

// Detects that the primary's disk, replay or network is degraded, and chooses a better successor.
class DegradationPolicy {
 public:
  // Why the primary seeks a successor, in order of precedence.
  enum class Degradation {
    kNone,
    kReplayStall,
    kResignation,  // The node is being removed, or needs a seed.
    kReplayLag,    // A new primary still applies WAL that a standby has applied.
    kReadStall,
    kWriteStall,
    kSlowSyncs,
    kFullDisk,
    kLossyLinks,
    kColdCaches,
  };

  // The arguments must outlive it. `history` is the primary's.
  DegradationPolicy(const Configuration& configuration, const Environment& environment,
                    const Membership& membership, MemberStates& members,
                    const wal::TermHistory& history)
      : configuration_(configuration),
        environment_(environment),
        membership_(membership),
        members_(members),
        history_(history) {}

  void begin_election(bool is_transfer, bool has_cold_caches, TimePoint now);
  void begin_term() { sync_sample_ = {}; }

  // Call one of these at each heartbeat: the first as the primary, the second as a standby.
  void update_degradation(Term term, Lsn commit_lsn, bool must_resign, TimePoint now);
  void update_read_stall(TimePoint now);

  Degradation get_degradation() const { return degradation_; }
  // Returns an empty string unless the degradation is a fault.
  std::string_view get_cause() const;
  bool has_slow_reads() const { return has_slow_reads_; }
  bool can_standbys_replace_disk(TimePoint now) const {
    return is_disk_degraded_ && can_standbys_elect(now);
  }

  // Returns kNoNode unless a standby would be a better primary.
  NodeId choose_successor(Lsn commit_lsn, TimePoint now) const;
  bool is_better_successor(const Acknowledgment& report, const Acknowledgment& other) const;

 private:
  // The primary's log at a heartbeat.
  struct SyncSample {
    Lsn insert_lsn = kInvalidLsn;
    Lsn commit_lsn = kInvalidLsn;
    Lsn flush_lsn = kInvalidLsn;
  };

  void update_replay_stall(bool is_disk_stalled, Lsn commit_lsn, TimePoint now);
  bool has_applied_term_start(const MemberState& peer) const;
  void update_takeover_delay();
  void compare_syncs(Lsn commit_lsn, TimePoint now);
  bool are_own_links_lossy() const;
  bool can_standbys_elect(TimePoint now) const;
  bool is_better_primary(const MemberState& peer, Lsn commit_lsn, TimePoint now) const;

  const Configuration& configuration_;
  const Environment& environment_;
  const Membership& membership_;
  MemberStates& members_;
  const wal::TermHistory& history_;

  Term term_ = 0;
  ReplayProgress replay_progress_;
  TimePoint replay_stall_start_ = kNever;
  bool is_replay_stalled_ = false;
  Duration takeover_delay_{};
  SyncSample sync_sample_;
  bool are_syncs_slow_ = false;
  TimePoint read_wait_start_ = kNoDeadline;
  Duration read_stall_duration_{};
  TimePoint slow_read_at_ = kNever;
  bool has_slow_reads_ = false;
  bool is_disk_degraded_ = false;
  Degradation degradation_ = Degradation::kNone;
  Duration lossy_link_duration_{};
  bool was_elected_with_full_disk_ = false;    // And the disk has been full since.
  TimePoint cold_transfer_deadline_ = kNever;  // By then, clients have warmed a cold primary.
};

}  // namespace walshift::consensus
