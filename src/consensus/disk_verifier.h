#pragma once

#include <optional>

#include "consensus/boot_scoped_state.h"
#include "consensus/cluster_view.h"

namespace walshift::consensus {

// Why a node cannot vote although it reaches an election quorum.
struct DiskWait {
  std::string_view recovery_cause;  // Empty if the disk is not known to be outdated.
  std::vector<std::string> absent_names;
};

// Decides whether the local disk is current, and so whether the node may vote and acknowledge.
class DiskVerifier {
 public:
  // The references must outlive the verifier. The caller saves the changes of `state`.
  DiskVerifier(const Configuration& configuration, const Environment& environment,
               BootScopedState& boot_state, DurableState& state, ClusterView& cluster,
               TimePoint now)
      : configuration_(configuration),
        environment_(environment),
        boot_state_(boot_state),
        state_(state),
        cluster_(cluster),
        started_at_(now) {}

  bool is_voter() const { return is_voter_; }
  bool is_provisional_voter() const { return is_provisional_voter_; }
  TimePoint get_voter_start_time() const { return became_voter_at_; }
  std::string_view get_recovery_cause() const { return recovery_cause_; }
  bool can_vote_for(wal::LogPosition log_end) const;
  std::vector<Member> list_unconfirmed_members() const;
  std::optional<DiskWait> find_disk_wait() const;
  bool is_rollback_detected(NodeId sender_id, const ProbeReply& reply, NodeId primary_id,
                            bool has_caught_up) const;

  void record_reply(MemberState& sender, const ProbeReply& reply);
  void set_recovery_target(Lsn primary_end_lsn);
  void clear_recovery_target() { recovery_target_lsn_.reset(); }

  // Returns whether the node has just become a voter or a provisional one.
  bool try_become_voter(TimePoint now);
  void become_voter();
  void stop_voting() { is_voter_ = is_provisional_voter_ = false; }
  void mark_disk_outdated(std::string_view cause);

  // For a node that has resumed from a memory snapshot.
  void restart_verification(TimePoint now);

 private:
  bool is_disk_verified() const;

  const Configuration& configuration_;
  const Environment& environment_;
  BootScopedState& boot_state_;
  DurableState& state_;
  ClusterView& cluster_;
  TimePoint started_at_;  // Or when the node found that it has resumed from a snapshot.
  bool is_voter_ = false;
  // Nothing shows whether the disk is current, so the node votes only as can_vote_for allows.
  bool is_provisional_voter_ = false;
  std::string_view recovery_cause_ = "it is empty, or has lost WAL or a vote";
  TimePoint became_voter_at_ = kNever;
  std::optional<Term> forced_term_;         // The latest term that a forced primary has reported.
  std::optional<Lsn> recovery_target_lsn_;  // In the log of the current term's primary.
};

}  // namespace walshift::consensus
