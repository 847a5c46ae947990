#pragma once

#include <functional>
#include <optional>
#include <random>
#include <vector>

#include "consensus/boot_scoped_state.h"
#include "consensus/degradation_policy.h"
#include "consensus/disk_verifier.h"
#include "consensus/fitness_monitor.h"
#include "consensus/history_checker.h"
#include "consensus/membership_policy.h"
#include "consensus/primary_report.h"
#include "consensus/priority.h"
#include "consensus/quorum.h"
#include "consensus/resignation_policy.h"
#include "consensus/topology.h"

namespace walshift::consensus {

// A standby that lacks less committed WAL than this has no backlog: a paced stream delays half of
// it.
inline constexpr uint64_t kMinBacklogSize = uint64_t{256} << 10;

// One node's part of Raft, with pre-vote, leases and leadership transfer. It decides who may write
// and what is committed; the records themselves travel outside it (docs/replication.md).
//
// Deterministic: it reads no clock, and acts only through its Environment. `now` must be read
// after the event occurred. Not thread-safe.
class Consensus {
 public:
  // `environment` and `boot_state` must outlive the Consensus. `commit_lsn` is known to be
  // committed.
  Consensus(Configuration configuration, Environment& environment, BootScopedState& boot_state,
            DurableState state, Lsn commit_lsn, TimePoint now);

  // Throws 08P01, with no effect, for an invalid message.
  void handle_message(NodeId sender_id, const Message& message, TimePoint now);
  void handle_connection_change(NodeId peer_id, bool is_connected, TimePoint now);

  // Call before handle_connection_change reports a new connection.
  void set_peer_version(NodeId peer_id, FormatVersion version) {
    cluster_.get_member(peer_id).version = version;
  }

  // Call when the local flush position has advanced.
  void handle_flush(TimePoint now);

  // Has no effect before get_timer_deadline, which any event may change.
  void handle_timer(TimePoint now);
  TimePoint get_timer_deadline() const { return timer_deadline_; }

  // Reports how long Environment::save_state has just blocked. An election needs two such syncs in
  // sequence, so on slow disks each one would otherwise be overtaken by the next.
  void handle_state_saved(Duration sync_duration, TimePoint now);

  // Asks the primary, if one is known, to transfer leadership here. Repeat it until that happens.
  void request_leadership();

  // Call it when the result of Environment::prepare_transfer has become true.
  void continue_transfer(TimePoint now);

  // Makes this node the primary of a new history epoch, without votes, which can lose commits.
  // Throws 55000 if a primary works or this node does not reach an election quorum.
  void force_election(TimePoint now);

  // Starts an election that the running voters can win alone, if nothing can commit without them.
  // The winner demotes the others, which must be down. Throws 55000 if it cannot succeed.
  void start_survivor_election(TimePoint now);

  // From now on, this node transfers leadership whenever it has it. It still stands for election,
  // because it may have the only log that can win.
  void decline_leadership() { fitness_.decline_leadership(); }

  // From now on, this node wins no election. It still votes.
  void stop_candidacy() { fitness_.stop_candidacy(); }

  // Returns whether this node is the primary and its previous change of membership has committed.
  bool can_change_membership(TimePoint now) const;

  // These require can_change_membership, and throw an Error, with no effect, to refuse. A new
  // member is a learner until it has caught up. `id` must be a member.
  void add_member(const Member& member, TimePoint now);
  void remove_member(NodeId id, TimePoint now);
  void alter_member(NodeId id, const MemberChange& change, TimePoint now);

  // Returns the node to stream WAL from, or kNoNode.
  NodeId get_upstream_id() const;

  // Returns the standby through which this one follows a primary that it cannot reach, or kNoNode.
  NodeId get_forwarder_id() const {
    return primary_id_ == kNoNode ||
                   cluster_.get_announced_membership().find_member(forwarder_id_) == nullptr
               ? kNoNode
               : forwarder_id_;
  }

  // Reports the node that stands in for that upstream, or kNoNode.
  void set_fallback_source(NodeId id) { fallback_source_id_ = id; }

  // Returns the node that WAL is streamed from, or kNoNode.
  NodeId get_source_id() const;

  // Returns whether the primary appears to commit without this standby's acknowledgments.
  bool can_peers_commit() const;

  // Returns whether the latest heartbeat has shown kMinBacklogSize bytes of commits that this
  // standby has not received.
  bool has_backlog() const;
  Lsn get_heartbeat_commit_lsn() const { return primary_report_.commit_lsn; }

  Topology get_topology() const {
    return {cluster_.get_announced_membership(), cluster_.get_states(), configuration_.node_id,
            primary_id_};
  }

  // Like that of the Topology, but a transfer needs every receiver.
  size_t count_required_receivers() const {
    return transfer_ ? SIZE_MAX : get_topology().count_required_receivers();
  }

  // Returns whether the log may be extended to `end` with records from an upstream.
  bool can_replicate(wal::LogPosition end) const;

  // Reports that the local log is committed up to `commit_lsn`.
  void advance_commit_lsn(Lsn commit_lsn);

  // Reports that the last local record is not the primary's, although its term is.
  void report_log_mismatch();

  const std::optional<HistoryConflict>& get_conflict() const { return history_.get_conflict(); }
  std::optional<DiskWait> find_disk_wait() const {
    return history_.get_conflict() || is_removed_ ? std::nullopt : disk_.find_disk_wait();
  }
  std::string_view get_recovery_cause() const { return disk_.get_recovery_cause(); }

  Term get_term() const { return state_.term; }
  NodeId get_primary_id() const { return primary_id_; }
  bool is_primary() const { return primary_id_ == configuration_.node_id; }
  bool is_recovering() const { return state_.is_recovering; }
  bool is_voter() const { return disk_.is_voter(); }
  bool is_primary_disk_full() const {
    return is_primary() ? environment_.is_disk_full() : primary_report_.has_full_disk;
  }
  bool is_removed() const { return is_removed_; }
  std::string_view get_election_cause() const { return election_cause_; }

  // Returns why this node has resigned within the last minute, or an empty string.
  std::string_view get_resignation_cause(TimePoint now) const {
    return resignation_policy_.get_resignation_cause(now);
  }

  // Returns the fault that this node's latest check as a primary found, or an empty string.
  std::string_view get_stall_cause() const { return degradation_policy_.get_cause(); }

  // Returns the primary's membership, or the newest one that this node has heard of.
  const Membership& get_membership() const { return cluster_.get_announced_membership(); }

  // Returns the members, this node, and any node whose removal is unfinished and that this one may
  // need for WAL or a vote. Call it when the membership or the primary has changed.
  std::vector<Member> list_contacts() const;

  // Returns the last cluster version in the local log, committed or not.
  FormatVersion get_cluster_version() const { return cluster_.get_version(); }

  const MemberState& get_member_state(NodeId id) const { return cluster_.get_states().at(id); }

  // Returns the first commit LSN that this node learned, as a voter, from a primary with a lease.
  // kInvalidLsn until then, and during a conflict.
  Lsn get_catch_up_lsn() const { return catch_up_lsn_; }

 private:
  struct Transfer {
    NodeId successor_id = kNoNode;
    Lsn target_lsn = kInvalidLsn;  // The successor must flush this before the next step.
    TimePoint deadline = kNever;
    bool is_log_closed = false;
    bool is_requested = false;  // There is time for prepare_transfer.
    bool is_forced = false;     // It proceeds even if the log does not reach the successor.
  };

  // consensus.cc
  const Member& get_own_member() const;
  Duration get_lease_duration() const { return configuration_.get_lease_duration(); }
  void save_state();
  void send_message(NodeId recipient_id, Message message);
  void broadcast_message(const Message& message);
  void observe_term(Term term, TimePoint now);

  bool has_responsive_quorum(const Membership& membership, Quorum quorum, TimePoint now) const;

  // reconfiguration.cc
  void process_message(MemberState& sender, const Removal& removal, TimePoint now);
  void append_membership(const Membership& membership, TimePoint now);
  bool is_membership_committed() const { return commit_lsn_ > cluster_.get_membership_lsn(); }
  bool can_append_membership(TimePoint now) const;
  MembershipPolicy get_membership_policy(TimePoint now) const;
  void check_cluster_version(const Membership& next) const;
  void continue_membership_change(TimePoint now);
  void raise_cluster_version();

  // recovery.cc
  void process_message(MemberState& sender, const Probe& probe, TimePoint now);
  void process_message(MemberState& sender, const ProbeReply& reply, TimePoint now);
  void compare_disk_with_boot_state();
  bool has_trusted_disk() const { return boot_state_.is_complete && !is_removed_; }
  void try_become_voter(TimePoint now);

  // history_loss.cc
  void continue_forced_start(TimePoint now);
  void become_forced_primary(TimePoint now);
  void clamp_durable_lsns(Lsn primary_end_lsn);
  void enter_conflict(const HistoryConflict& conflict);
  bool detect_unrelated_log(const Membership& peer_membership, TimePoint now);
  void stop_for_unrelated_log();

  // election.cc
  void process_message(MemberState& sender, const VoteRequest& request, TimePoint now);
  void process_message(MemberState& sender, const VoteReply& reply, TimePoint now);
  bool decide_pre_vote(NodeId candidate_id, const VoteRequest& request, TimePoint now);
  bool decide_vote(NodeId candidate_id, const VoteRequest& request, TimePoint now);
  void schedule_election(TimePoint earliest_time);
  void start_pre_vote(TimePoint now);
  void start_election(VoteKind kind, TimePoint now);
  void count_votes(TimePoint now);

  // survivor_election.cc
  void count_survivor_votes(const std::function<bool(const MemberState&)>& has_voted,
                            TimePoint now);

  // primary.cc
  void process_message(MemberState& sender, const Acknowledgment& acknowledgment, TimePoint now);
  void process_message(MemberState& sender, const TransferRequest& request, TimePoint now);
  void become_primary(TimePoint now);
  void step_down(TimePoint now);
  void run_primary_timer(TimePoint now);
  void update_lag(MemberState::Progress& progress, TimePoint now) const;
  void send_heartbeats(TimePoint now);
  void evaluate_quorum(TimePoint now);
  bool is_commit_current(TimePoint now) const;
  void begin_transfer(NodeId successor_id, TimePoint now, bool is_requested = false);

  // succession.cc
  void begin_transfer_if_needed(TimePoint now);
  void begin_resignation_if_needed(TimePoint now);
  void defer_saving_if_degraded(TimePoint now);
  void expire_save_deferral(TimePoint now);

  // fitness.cc
  void process_message(MemberState& sender, const Ping& ping, TimePoint now);
  void process_message(MemberState& sender, const Pong& pong, TimePoint now) const;
  void update_fitness(const Heartbeat& heartbeat, TimePoint now);

  // forwarding.cc
  void process_message(MemberState& sender, const ForwardedHeartbeat& message, TimePoint now);
  void forward_heartbeat(const Heartbeat& heartbeat, TimePoint now);

  // standby.cc
  void process_message(MemberState& sender, const Heartbeat& heartbeat, TimePoint now);
  void process_message(MemberState& sender, const Resignation& resignation, TimePoint now);
  bool try_follow_primary(NodeId primary_id, const Heartbeat& heartbeat, TimePoint now);
  void record_heartbeat(const Heartbeat& heartbeat);
  void send_acknowledgment();

  const Configuration configuration_;
  Environment& environment_;
  BootScopedState& boot_state_;
  ClusterView cluster_{configuration_, environment_};
  std::minstd_rand random_;

  bool is_removed_ = false;

  DurableState state_;
  DurableState saved_state_;
  DiskVerifier disk_;
  std::optional<TimePoint> saving_deferred_until_;  // See defer_saving_if_degraded.
  NodeId primary_id_ = kNoNode;
  Member followed_primary_;
  HistoryChecker history_{environment_, boot_state_};
  Lsn commit_lsn_;
  Lsn catch_up_lsn_ = kInvalidLsn;
  // The next heartbeat on a primary, the next pre-vote on another voter, else the next probe.
  TimePoint timer_deadline_;

  FitnessMonitor fitness_{configuration_, environment_, cluster_};
  PriorityClaim priority_claim_;
  TimePoint forced_start_deadline_ = kNoDeadline;

  bool is_candidate_ = false;
  std::string_view election_cause_;
  std::optional<TimePoint> pre_vote_started_at_;
  TimePoint survivor_election_deadline_ = kNever;
  Term deferred_term_ = 0;  // The latest term for which this node deferred to another candidate.

  TimePoint lease_expiry_ = kNever;
  Term announced_term_ = 0;  // The latest term whose first commit this node has announced.
  std::optional<Transfer> transfer_;
  DegradationPolicy degradation_policy_{configuration_, environment_,
                                        cluster_.get_logged_membership(), cluster_.get_states(),
                                        history_.get_primary_history()};
  ResignationPolicy resignation_policy_{cluster_.get_logged_membership(), cluster_.get_states(),
                                        configuration_.node_id, configuration_.heartbeat_interval,
                                        configuration_.election_timeout};
  bool is_forced_primary_ = false;

  PrimaryReport primary_report_;
  bool is_upstream_lagging_ = false;
  NodeId fallback_source_id_ = kNoNode;
  NodeId forwarder_id_ = kNoNode;
  TimePoint forwarded_at_ = kNever;
  TimePoint heartbeat_sent_at_ = kNever;     // On the primary's clock.
  TimePoint granted_lease_expiry_ = kNever;  // Votes are refused until then.
  TimePoint primary_timeout_at_ = kNever;    // Pre-votes are refused until then.
};

}  // namespace walshift::consensus
