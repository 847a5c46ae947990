#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "slot/slot_set.h"
#include "wal/open_transactions.h"

namespace walshift::slot {

// The effects and inputs of the state machine. No method may block or call the state machine.
class Environment {
 public:
  virtual ~Environment() = default;

  // Return the record's end LSN, or nullopt if the WAL no longer accepts records of `term`.
  virtual std::optional<Lsn> append_status_record(Term term, bool is_on) = 0;
  virtual std::optional<Lsn> append_slot_record(Term term, std::string_view payload) = 0;

  // Writers read this flag when they encode a transaction.
  virtual void set_log_logical_info(bool is_set) = 0;

  // After a call with true has returned, the WAL rejects every new lean transaction.
  virtual void set_barrier(bool is_set) = 0;

  // Returns true once each lean chunked transaction has appended its commit or abort record.
  virtual bool is_barrier_complete() = 0;

  // The end of recovery is complete: the primary of `term` may accept writes.
  virtual void enable_writes(Term term) = 0;

  // Messages may be lost, delayed, reordered or duplicated.
  virtual void send_to_primary(std::string payload) = 0;

  // Returns a record boundary at or after every record passed to the state machine.
  virtual Lsn get_applied_lsn() = 0;

  virtual WallTime get_current_time() = 0;

  // Returns true while a test holds the mode switch at `injection_point`.
  virtual bool is_held(std::string_view injection_point) = 0;
};

// The inputs of the periodic maintenance.
struct Limits {
  Lsn minimum_restart_lsn = kInvalidLsn;  // Slots that need older WAL are invalidated.
  Duration idle_timeout{};                // Zero disables it.
  std::vector<NodeId> lost_node_ids;      // Nodes whose sessions count as ended.
  // Slots that need older external values are invalidated.
  Lsn minimum_confirmed_lsn = kInvalidLsn;
  bool are_local = false;  // A standby invalidates no cluster slot for them.
  // Like lost_node_ids, but from cluster version 4 their sessions keep their temporary slots.
  std::vector<NodeId> silent_node_ids;
};

// Owns one node's WAL level and slots. Cluster slots change only when a committed record is
// applied; local slots change at once. Does no I/O and reads no clock. Not thread-safe.
class StateMachine {
 public:
  // Runs inside the event that decides the result, and must not call the state machine.
  using Completion = std::function<void(const Result&)>;

  // `incarnation` is nonzero and differs for each run. `environment` must outlive this object.
  StateMachine(NodeId node_id, uint64_t incarnation, Environment& environment);

  // Executes `command` for a session of this node. Cluster commands take effect exactly once and
  // in submission order, across failovers. kCreate completes when the slot has its start position.
  void submit_command(Scope scope, Command command, Completion completion = {});

  // Logs a command that another node submitted. Ignored unless this node is the primary.
  void receive_message(std::string_view payload);

  // `primary_term` is the term in which this node is the primary, or 0.
  void change_leadership(Term primary_term);

  // Committed records, in log order.
  void apply_term_start(Term term, Lsn end_lsn);
  void apply_status_record(bool is_on, Lsn end_lsn);
  void apply_slot_record(std::string_view payload, Lsn start_lsn, Lsn end_lsn);
  void apply_cluster_version(FormatVersion version);

  // Returns the version of the applied log, in which commands and the state are encoded.
  FormatVersion get_cluster_version() const { return cluster_version_; }

  // A chunked transaction is identified by `begin_lsn`, the start of its begin record. It must
  // begin before Environment::get_applied_lsn passes that record, and end only after that has
  // reached its commit or abort record. A term-start record ends all.
  void begin_chunked_transaction(Lsn begin_lsn);
  void end_chunked_transaction(Lsn begin_lsn);

  // Retransmits stalled commands and enforces `limits`. Call periodically.
  void run_maintenance(const Limits& limits);

  // The state that follows from the applied log, for checkpoints. Restore it before any record.
  std::string encode_replicated_state() const;
  void restore_replicated_state(std::string_view bytes);

  // Returns the local slots to store, or nullopt if the stored ones are current. Call
  // finish_local_save once they are durable; until then the previous positions retain WAL too.
  std::optional<std::string> begin_local_save();
  void finish_local_save(std::string bytes);

  // Call it instead if the write fails. Releases the WAL and external values of dropped and
  // invalidated slots, which may have filled the disk; restore_local_slots invalidates a stored
  // slot without them.
  void abort_local_save();

  // Makes begin_local_save return the slots even if they have not changed.
  void request_local_save() { saved_local_slots_.clear(); }

  // Call after restore_replicated_state. Invalidates the slots that start before `oldest_wal_lsn`,
  // or are confirmed before `reclaimed_lsn`, up to which retired external values have been erased.
  void restore_local_slots(std::string_view bytes, Lsn oldest_wal_lsn,
                           Lsn reclaimed_lsn = kInvalidLsn);

  // Returns what restore_local_slots needs if the stored local slots are lost: the same slots,
  // invalidated. The result changes only with a creation or a drop.
  std::string encode_local_fallback() const;

  // Returns true once no slot refers to a session of this node's earlier runs.
  bool has_joined() const;

  // Returns the incarnation of the last applied command of `node_id`, or 0.
  uint64_t get_applied_incarnation(NodeId node_id) const;

  // Returns the start of the slot records that end at `applied_lsn`, or else `applied_lsn`.
  Lsn exclude_slot_records(Lsn applied_lsn) const {
    return applied_lsn == slot_records_end_lsn_ ? slot_records_start_lsn_ : applied_lsn;
  }

  // Returns true if the last applied status record is an on record.
  bool is_rich() const { return is_rich_; }

  const SlotSet& get_slot_set(Scope scope) const {
    return scope == Scope::kCluster ? cluster_slots_ : local_slots_;
  }
  bool has_slot(std::string_view name) const {
    return cluster_slots_.find_slot(name) != nullptr || local_slots_.find_slot(name) != nullptr;
  }

  // Returns true from the time when both scopes have a slot `name` until neither has.
  bool was_name_ambiguous(const std::string& name) const { return ambiguous_names_.contains(name); }

  // Returns the restart_lsn of a slot at `applied_lsn`, the result of Environment::get_applied_lsn.
  Lsn get_restart_lsn(Lsn applied_lsn) const;

  // Returns the oldest LSN that an existing or new slot needs, now or after a crash, or kMaxLsn.
  Lsn get_retained_lsn() const;

  // Returns the lowest confirmed_lsn of a valid slot, now or after a crash, or kMaxLsn.
  Lsn get_minimum_confirmed_lsn() const;

  // Two state machines with the same result behave the same, apart from completions and
  // maintenance.
  std::string encode_state_for_tests() const;

 private:
  // The last logged command of a node.
  struct CommandSequence {
    uint64_t incarnation = 0;
    uint64_t sequence_number = 0;

    auto get_fields() { return std::tie(incarnation, sequence_number); }
  };

  struct Request {
    Scope scope;
    Command command;
    Completion completion;
  };

  // What a local slot needs if the node restarts with the stored file.
  struct SavedPosition {
    Lsn restart_lsn = kMaxLsn;
    Lsn confirmed_lsn = kMaxLsn;
  };
  using SavedPositions = std::map<std::string, SavedPosition>;  // By slot name.

  // The primary's progress through the mode switch, in order.
  enum class Phase {
    kLean,
    kFlagSet,
    kBarrierSet,
    kOnAppended,
    kRich,
    kOffAppended,
    kBarrierLifted,
    kFlagCleared
  };

  // A primary acts only after it has applied its own term-start record, and so all earlier ones.
  bool is_leading() const { return primary_term_ != 0 && primary_term_ == applied_term_; }
  bool is_rich_mode_needed() const;
  bool is_switch_complete() const;
  SlotPosition make_position(Lsn lsn, bool is_decoding_enabled) const;

  // The fields of a checkpoint and of the local slots' file (common/codec_fields.h).
  static auto get_replicated_fields(auto& self);
  static auto get_local_fields(auto& self, auto& slots);
  std::string encode_local_state(const SlotSet& slots) const;
  void retain_local_positions(SavedPositions& positions) const;
  Invalidation get_storable_invalidation(Invalidation invalidation) const;

  void start_leading();
  void apply_local_history_epoch();
  Result apply_cluster_command(const Command& command, Lsn start_lsn, Lsn end_lsn);
  void finish_event();
  bool advance_switch();
  void append_status_record(bool is_on, Phase next_phase);

  void transmit_command(Command& command);
  void retransmit_commands();
  void append_forwarded_command(const Command& command);
  Result apply_local_command(const Command& command);
  void complete_request(Request request, const Result& result);
  void complete_creations();

  const NodeId node_id_;
  const uint64_t incarnation_;
  Environment& environment_;

  // Replicated state.
  FormatVersion cluster_version_ = kFormatVersion1;
  Lsn applied_lsn_ = kInvalidLsn;  // The end of the last term-start, status or slot record.
  Term applied_term_ = 0;
  bool is_rich_ = false;
  Lsn status_lsn_ = kInvalidLsn;  // The end of the last status record.
  std::map<NodeId, CommandSequence> applied_sequences_;
  wal::OpenTransactions open_transactions_;
  SlotSet cluster_slots_{Scope::kCluster};
  // The latest sequence of adjacent slot records, and the slots that advance with it.
  Lsn slot_records_start_lsn_ = kInvalidLsn;
  Lsn slot_records_end_lsn_ = kInvalidLsn;
  std::set<std::string> caught_up_slot_names_;

  SlotSet local_slots_{Scope::kLocal};
  // The file can be newer than the checkpoint, and redo must not save it in an older version.
  FormatVersion restored_local_version_ = kFormatVersion1;
  uint64_t local_history_epoch_ = 0;  // Of the valid local slots. Redo can be in an earlier one.
  std::map<std::string, Lsn> ambiguous_names_;  // With the LSN at which they became so.
  std::string saved_local_slots_;
  SavedPositions saved_positions_;
  SavedPositions saving_positions_;

  std::deque<Request> unapplied_requests_;
  std::vector<Request> waiting_creations_;  // Their slots are in state kRequested.
  uint64_t last_sequence_number_ = 0;
  uint64_t stalled_sequence_number_ = 0;  // The oldest unapplied one at the last maintenance.

  // State of the primary.
  Term primary_term_ = 0;
  Term writable_term_ = 0;
  Phase phase_ = Phase::kLean;
  std::map<NodeId, CommandSequence> appended_sequences_;
  Lsn appended_status_lsn_ = kInvalidLsn;
  Lsn appended_creation_lsn_ = kInvalidLsn;
  Lsn activating_creation_lsn_ = kInvalidLsn;  // Of the last one that is expected to succeed.
  Lsn appended_maintenance_lsn_ = kInvalidLsn;
};

}  // namespace walshift::slot
