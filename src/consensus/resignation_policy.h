#pragma once

#include "consensus/member_state.h"

namespace walshift::consensus {

// Decides when a primary that still sends heartbeats must give up its role, because the standbys
// would make the progress that it does not (journal/primary-resignation.md). Reads no clock.
class ResignationPolicy {
 public:
  enum class Impairment { kNone, kCpuStarvation, kLeaseLoss, kCommitStall };

  // The primary at a heartbeat.
  struct Sample {
    TimePoint time = kNever;
    Lsn insert_lsn = kInvalidLsn;
    Lsn commit_lsn = kInvalidLsn;
    bool has_lease = true;
    CpuLoad cpu_load;
  };

  // The arguments must outlive the policy. `states` includes the node `own_id`.
  ResignationPolicy(const Membership& membership, const MemberStates& states, NodeId own_id,
                    Duration heartbeat_interval, Duration election_timeout)
      : membership_(membership),
        states_(states),
        own_id_(own_id),
        heartbeat_interval_(heartbeat_interval),
        election_timeout_(election_timeout) {}

  void begin_term() { term_state_ = {}; }
  void record_lease_gap() { term_state_.has_lease_gap = true; }
  void add_sample(const Sample& sample);

  // While this holds, heartbeats ask the standbys for their Fitness.
  bool is_impaired() const;

  // Returns the reason to resign, if it has lasted long enough.
  Impairment get_impairment() const;

  // Returns whether `peer` could be elected without this node, and would not have `impairment`.
  bool is_successor(const MemberState& peer, Impairment impairment, TimePoint now) const;

  // Returns `successor_id`, or another standby if the log of that one is too short to win.
  NodeId find_electable_standby(NodeId successor_id) const;

  void record_resignation(TimePoint now) {
    resigned_at_ = now;
    resignation_cause_ = get_impairment();
  }
  bool has_resigned(TimePoint now) const { return now < resigned_at_ + kReturnDelay; }
  std::string_view get_resignation_cause(TimePoint now) const;  // Empty unless has_resigned.

  // This node may have the longest log, and would win. After this time it may be the only node that
  // can.
  TimePoint get_earliest_candidacy() const { return resigned_at_ + 2 * election_timeout_; }

 private:
  static constexpr Duration kReturnDelay = 60s;
  static constexpr uint64_t kMinBytesPerMillisecond = 8 << 10;  // Of a WAL stream that works.

  struct TermState {
    Sample sample;
    bool has_lease_gap = false;  // Since that sample.
    bool is_lease_lost = false;
    bool is_commit_stalled = false;
    // For how many heartbeat intervals each has held while there was a successor.
    Duration lease_loss_duration{};
    Duration commit_stall_duration{};
  };

  bool is_standby(const MemberState& peer) const;
  bool has_successor(Impairment impairment, TimePoint now) const;
  bool is_unaffected(const MemberState& peer, Impairment impairment) const;

  const Membership& membership_;
  const MemberStates& states_;
  const NodeId own_id_;
  const Duration heartbeat_interval_;
  const Duration election_timeout_;
  TermState term_state_;
  TimePoint resigned_at_ = kNever;
  Impairment resignation_cause_ = Impairment::kNone;
};

}  // namespace walshift::consensus
