#pragma once

#include <vector>

#include "consensus/link_quality.h"
#include "consensus/messages.h"
#include "consensus/replay_progress.h"
#include "consensus/resignation_policy.h"

// What a node gives its Consensus.
namespace walshift::consensus {

struct Configuration {
  NodeId node_id = kNoNode;
  // Includes this node, and applies until the log has a membership record.
  std::vector<Member> initial_members;
  Duration heartbeat_interval = 100ms;  // A lease lasts three intervals.
  Duration election_timeout = 1200ms;   // At least the lease duration.
  uint64_t random_seed = 0;
  Duration demotion_timeout = 8 * election_timeout;  // Outlasts the restart of a process.

  Duration get_lease_duration() const { return 3 * heartbeat_interval; }
  Duration get_stall_timeout() const { return 4 * election_timeout; }
};

struct DurableState {
  Term term = 0;
  NodeId voted_for = kNoNode;
  // The disk may lack votes or WAL that this node once confirmed. True for an empty disk.
  bool is_recovering = true;
  // Set by an operator: the node starts as the primary, without an election, once.
  bool is_primary_forced = false;
  // The log was written apart from the cluster's, so the node takes no part in the cluster.
  bool has_unrelated_log = false;

  bool operator==(const DurableState&) const = default;
};

// The log, disk and network of one node. Methods must not call back into Consensus.
class Environment {
 public:
  virtual ~Environment() = default;

  virtual wal::LogPosition get_insert_position() const = 0;
  virtual wal::LogPosition get_flush_position() const = 0;
  virtual wal::TermHistory get_term_history() const = 0;
  virtual bool is_inside_record(Lsn lsn) const = 0;

  // Returns when the current bounded write to the log began, or kNoDeadline if there is none.
  virtual TimePoint get_disk_wait_start() const = 0;
  // The same for the oldest unfinished read of the row store.
  virtual TimePoint get_read_wait_start() const { return kNoDeadline; }
  virtual bool is_disk_full() const { return false; }
  virtual LinkQuality get_link_quality(NodeId /*peer_id*/) const { return LinkQuality::kUnknown; }
  virtual DiskReport get_disk_report() const { return {}; }
  virtual CpuLoad get_cpu_load() const { return {}; }
  virtual uint32_t get_cpu_limit_millicores() const { return UINT32_MAX; }
  virtual ReplayProgress get_replay_progress() const = 0;
  // Returns whether the caches lack much of the last primary's working set.
  virtual bool has_cold_caches() const { return false; }

  // Returns whether the writers are ready for a requested transfer. Is called until they are.
  virtual bool prepare_transfer() { return true; }

  // Appends the term-start record and lets writers append until end_term.
  virtual void begin_term(Term term) = 0;
  virtual void end_term() = 0;
  virtual void append_membership(Term term, std::string_view payload) = 0;
  virtual void append_cluster_version(Term term, FormatVersion version) = 0;

  // These two are durable when they return.
  virtual void truncate_log(Lsn end_lsn) = 0;
  virtual void save_state(const DurableState& state) = 0;

  // May lose, delay, duplicate or reorder, but never delivers to a process that started later.
  virtual void send_message(NodeId recipient_id, Message message) = 0;

  virtual void publish_commit_lsn(Lsn commit_lsn) = 0;
  virtual void publish_lease_expiry(TimePoint lease_expiry) = 0;
};

}  // namespace walshift::consensus
