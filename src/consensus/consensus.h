#pragma once

#include <functional>
#include <optional>
#include <random>
#include <vector>

#include "consensus/degradation_policy.h"
#include "consensus/environment.h"
#include "consensus/member_state.h"
#include "consensus/membership_policy.h"
#include "consensus/priority.h"
#include "consensus/quorum.h"
#include "consensus/resignation_policy.h"
#include "consensus/topology.h"
#include "consensus/witness.h"

namespace walshift::consensus {

// A standby that lacks less committed WAL than this has no backlog: a paced stream delays half of
// it.
inline constexpr uint64_t kMinBacklogSize = uint64_t{256} << 10;

// WAL that a node keeps although the primary lacks it.
struct HistoryConflict {
  enum class Kind {
    kCommitted,
    kPossiblyCommitted,
    kUnrelated,  // The logs differ within a term, so start_lsn is unknown.
  };

  Kind kind = Kind::kCommitted;
  Lsn start_lsn = kInvalidLsn;
  Lsn end_lsn = kInvalidLsn;
};

// Why a node cannot vote although it reaches an election quorum.
struct DiskWait {
  std::string_view recovery_cause;  // Empty if the disk is not known to be outdated.
  std::vector<std::string> absent_names;
};

// One node's part of Raft, with pre-vote, leases and leadership transfer. It decides who may write
// and what is committed; the records themselves travel outside it (docs/replication.md).
//
// Deterministic: it reads no clock, and acts only through its Environment. `now` must be read
// after the event occurred. Not thread-safe.
class Consensus {
 public:
  // `environment` and `witness` must outlive the Consensus. `commit_lsn` is known to be committed.
  Consensus(Configuration configuration, Environment& environment, Witness& witness,
            DurableState state, Lsn commit_lsn, TimePoint now);

  // Throws 08P01, with no effect, for an invalid message.
  void handle_message(NodeId sender_id, const Message& message, TimePoint now);
  void handle_connection_change(NodeId peer_id, bool is_connected, TimePoint now);

  // Call before handle_connection_change reports a new connection.
  void set_peer_version(NodeId peer_id, FormatVersion version) {
    get_member(peer_id).version = version;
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
  void decline_leadership() { declines_leadership_ = true; }

  // From now on, this node wins no election. It still votes.
  void stop_candidacy() { can_be_elected_ = false; }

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
    return primary_id_ == kNoNode || announced_membership_.find_member(forwarder_id_) == nullptr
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
  Lsn get_heartbeat_commit_lsn() const { return heartbeat_commit_lsn_; }

  Topology get_topology() const {
    return {announced_membership_, members_, configuration_.node_id, primary_id_};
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

  const std::optional<HistoryConflict>& get_conflict() const { return conflict_; }
  std::optional<DiskWait> find_disk_wait() const;
  std::string_view get_recovery_cause() const { return recovery_cause_; }

  Term get_term() const { return state_.term; }
  NodeId get_primary_id() const { return primary_id_; }
  bool is_primary() const { return primary_id_ == configuration_.node_id; }
  bool is_recovering() const { return state_.is_recovering; }
  bool is_voter() const { return is_voter_; }
  bool is_primary_disk_full() const {
    return is_primary() ? environment_.is_disk_full() : is_primary_disk_full_;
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
  const Membership& get_membership() const { return announced_membership_; }

  // Returns the members, this node, and any node whose removal is unfinished and that this one may
  // need for WAL or a vote. Call it when the membership or the primary has changed.
  std::vector<Member> list_contacts() const;

  // Returns the last cluster version in the local log, committed or not.
  FormatVersion get_cluster_version() const { return cluster_version_; }

  const MemberState& get_member_state(NodeId id) const { return members_.at(id); }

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
  MemberState& get_member(NodeId id);
  const Member& get_own_member() const;
  Duration get_lease_duration() const { return configuration_.get_lease_duration(); }
  void save_state();
  void send_message(NodeId recipient_id, Message message);
  void broadcast_message(const Message& message);
  void observe_term(Term term, TimePoint now);

  // Returns whether this node and the peers that satisfy `predicate` are a quorum.
  template <typename Predicate>
  bool has_quorum(const Membership& membership, Quorum quorum, Predicate predicate) const {
    return is_quorum(membership, quorum, [&](NodeId id) {
      return id == configuration_.node_id || std::invoke(predicate, members_.at(id));
    });
  }
  bool has_responsive_quorum(const Membership& membership, Quorum quorum, TimePoint now) const;

  // reconfiguration.cc
  void process_message(MemberState& sender, const Removal& removal, TimePoint now);
  void load_membership();
  bool is_only_voter() const;
  void set_announced_membership(const Membership& membership);
  void observe_membership(const Membership& membership);
  void append_membership(const Membership& membership, TimePoint now);
  bool is_membership_committed() const { return commit_lsn_ > membership_lsn_; }
  bool can_append_membership(TimePoint now) const;
  MembershipPolicy get_membership_policy(TimePoint now) const;
  void check_cluster_version(const Membership& next) const;
  void continue_membership_change(TimePoint now);
  void raise_cluster_version();

  // recovery.cc
  void process_message(MemberState& sender, const Probe& probe, TimePoint now);
  void process_message(MemberState& sender, const ProbeReply& reply, TimePoint now);
  void compare_disk_with_witness();
  void mark_disk_outdated(std::string_view cause);
  bool is_rollback_evident(NodeId sender_id, const ProbeReply& reply) const;
  void set_recovery_target(Lsn primary_end_lsn);
  bool has_trusted_disk() const { return witness_.is_complete && !is_removed_; }
  bool is_disk_verified() const;
  std::vector<Member> list_unconfirmed_members() const;
  void try_become_voter(TimePoint now);
  void become_voter();
  bool can_vote_for(wal::LogPosition log_end) const;

  // history_loss.cc
  void continue_forced_start(TimePoint now);
  void become_forced_primary(TimePoint now);
  void clamp_durable_lsns(Lsn primary_end_lsn);
  std::optional<HistoryConflict> find_conflict(const wal::TermHistory& history,
                                               Lsn common_end_lsn) const;
  void enter_conflict(const HistoryConflict& conflict);
  bool is_in_conflicting_history(wal::LogPosition position) const;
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
  bool is_fit_to_lead() const;
  bool are_standby_links_lossless() const;

  const Configuration configuration_;
  Environment& environment_;
  Witness& witness_;
  MemberStates members_;  // Includes former members.
  std::minstd_rand random_;

  Membership membership_;         // The last one in the local log. It defines the quorums.
  Lsn membership_lsn_ = kMaxLsn;  // The start of its record.
  Membership announced_membership_;
  // Others of the same version, from primaries of other terms. Any one of them may have committed.
  std::vector<Membership> divergent_memberships_;
  FormatVersion cluster_version_ = kFormatVersion1;
  bool is_removed_ = false;

  DurableState state_;
  DurableState saved_state_;
  std::optional<TimePoint> saving_deferred_until_;  // See defer_saving_if_degraded.
  NodeId primary_id_ = kNoNode;
  Member followed_primary_;
  // While a primary is known, the local log is a prefix of the log with this history. During a
  // conflict, it is the history that the node refuses.
  wal::TermHistory primary_history_;
  std::optional<HistoryConflict> conflict_;
  Term mismatched_term_ = 0;  // The latest term whose primary had other records within a term.
  wal::LogPosition initial_log_end_;
  Lsn commit_lsn_;
  Lsn catch_up_lsn_ = kInvalidLsn;
  // The next heartbeat on a primary, the next pre-vote on another voter, else the next probe.
  TimePoint timer_deadline_;

  TimePoint started_at_;  // Or when the node found that it has resumed from a snapshot.
  PriorityClaim priority_claim_{started_at_};
  bool is_voter_ = false;
  // Nothing shows whether the disk is current, so the node votes only as can_vote_for allows.
  bool is_provisional_voter_ = false;
  std::string_view recovery_cause_ = "it is empty, or has lost WAL or a vote";
  TimePoint forced_start_deadline_ = kNoDeadline;
  TimePoint became_voter_at_ = kNever;
  std::optional<Term> forced_term_;         // The latest term that a forced primary has reported.
  std::optional<Lsn> recovery_target_lsn_;  // In the log of the current term's primary.

  bool can_be_elected_ = true;
  bool is_candidate_ = false;
  std::string_view election_cause_;
  std::optional<TimePoint> pre_vote_started_at_;
  TimePoint survivor_election_deadline_ = kNever;
  Term deferred_term_ = 0;  // The latest term for which this node deferred to another candidate.

  TimePoint lease_expiry_ = kNever;
  Term announced_term_ = 0;  // The latest term whose first commit this node has announced.
  std::optional<Transfer> transfer_;
  DegradationPolicy degradation_policy_{configuration_, environment_, membership_, members_,
                                        primary_history_};
  ResignationPolicy resignation_policy_{membership_, members_, configuration_.node_id,
                                        configuration_.heartbeat_interval,
                                        configuration_.election_timeout};
  Fitness fitness_;
  Lsn insert_lsn_at_heartbeat_ = kInvalidLsn;
  bool has_lossless_links_ = false;
  bool has_lossy_primary_link_ = false;
  bool has_cold_caches_ = false;  // At the latest heartbeat from a primary.
  bool is_forced_primary_ = false;
  bool declines_leadership_ = false;

  bool is_upstream_lagging_ = false;
  Lsn heartbeat_end_lsn_ = kInvalidLsn;
  Lsn heartbeat_commit_lsn_ = kInvalidLsn;
  bool are_commits_stalled_ = false;   // Between the last two heartbeats.
  bool is_primary_disk_full_ = false;  // By the latest heartbeat.
  NodeId fallback_source_id_ = kNoNode;
  NodeId forwarder_id_ = kNoNode;
  TimePoint forwarded_at_ = kNever;
  TimePoint heartbeat_sent_at_ = kNever;     // On the primary's clock.
  TimePoint granted_lease_expiry_ = kNever;  // Votes are refused until then.
  TimePoint primary_timeout_at_ = kNever;    // Pre-votes are refused until then.
};

}  // namespace walshift::consensus
