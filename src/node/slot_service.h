#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "common/file.h"
#include "common/mutex.h"
#include "disk/ledger.h"
#include "node/creation_markers.h"
#include "node/local_slot_file.h"
#include "node/slot_event_log.h"
#include "replication/replicator.h"
#include "runtime/wait.h"
#include "runtime/worker.h"
#include "slot/state_machine.h"
#include "transaction/snapshot.h"
#include "wal/record.h"
#include "wal/retention.h"

namespace walshift::runtime {
class Transport;
}

namespace walshift::transaction {
class Database;
}

namespace walshift::node {

struct SlotLimits {
  std::optional<uint64_t> max_wal_keep_size;  // In bytes; nullopt is unlimited.
  Duration idle_timeout{};                    // Zero disables it.
};

// Cancels or terminates a session of this node for another node. `signal` is kCancel, kTerminate,
// or kRevokeNode if the session has lost a temporary slot. Must neither block nor call the service.
using SessionSignalHandler = std::function<void(int32_t process_id, slot::Operation signal)>;

struct SlotServiceOptions {
  NodeId node_id = kNoNode;
  Path directory;  // Holds the file "local_slots". Must exist.
  std::shared_ptr<disk::Ledger> disk_ledger = std::make_shared<disk::Ledger>();
  SlotLimits limits;

  // From capture_state at the redo LSN; empty if the log is replayed from its beginning.
  std::string checkpoint_state;

  bool is_seeded = false;  // Whether a seed replaced the node's files when it was opened.

  // Called when this node, as the primary of the given term, may accept writes. Runs inside
  // apply_record or on_leadership_changed, and must neither block nor call the service.
  std::function<void(Term)> on_writable;

  SessionSignalHandler on_session_signal;
};

// The session that uses a slot.
struct SlotUser {
  int32_t process_id = 0;
  Oid role_oid = kInvalidOid;
  std::optional<slot::Scope> chosen_scope;  // Selects between two slots of one name.
  bool is_replication = false;
  std::vector<Oid> permitted_role_oids;  // See slot::Command.
};

struct SlotCreation {
  std::string name;
  std::string plugin;
  std::string source_name;  // If set, the new slot is a copy and has the scope of its source.
  slot::Scope scope = slot::Scope::kCluster;
  bool is_temporary = false;
  bool has_backfill = false;
  slot::Shard shard;
  bool has_ddl_messages = false;
  Oid owner_role_oid = kInvalidOid;

  // Runs between the two phases; an exception aborts the creation. Except for a copy, the snapshot
  // has exactly the transactions that the slot will not deliver.
  std::function<void(const transaction::SnapshotPtr&)> before_persist;
  // For a permanent cluster slot: runs last before the creation can take effect.
  std::function<void(const SlotCreationId&)> announce_persist;
};

// What this node has decoded for a slot since the node started.
struct SlotStatistics {
  int64_t transaction_count = 0;
  int64_t byte_count = 0;
};

// Runs the slot state machine against the real WAL, peers and clock, and gives sessions a blocking
// interface to it. Thread-safe. The constructor's references must outlive the service.
class SlotService final : private slot::Environment {
  struct Counters {
    std::atomic<int64_t> transaction_count = 0;
    std::atomic<int64_t> byte_count = 0;
  };

  struct ReaderHold {
    std::unique_ptr<wal::RetentionHold> hold;
    TimePoint expiry_time = kNoDeadline;  // Set once the acquisition is no longer valid.
  };

 public:
  // The exclusive, cluster-wide right to consume a slot. Not thread-safe.
  class Acquisition {
   public:
    // Blocks until the acquisition is committed. Throws 42704, 55000, 55006 or a fatal 08007.
    Acquisition(SlotService& service, const SlotUser& user, const std::string& name);
    Acquisition(const Acquisition&) = delete;
    Acquisition& operator=(const Acquisition&) = delete;

    // Releases the slot, and waits briefly so that other sessions find it released.
    ~Acquisition();

    // The slot as acquired, with the positions given to set_position since.
    const slot::Slot& get_slot() const { return slot_; }

    // Throws 55000 if the slot was invalidated or the acquisition revoked. Usually lock-free.
    void check_validity();

    // Throws a fatal 57P03 if the slot has cluster scope and the node has long been without a
    // primary, because it then cannot replay a revocation.
    void check_primary_contact() const;

    // Retains the WAL from `lsn` until release_wal. If the acquisition becomes invalid, the WAL
    // stays for a limited time, in which the consumer can finish its transaction. Unless the disk
    // is short of space, each report_progress restarts that time.
    void retain_wal(Lsn lsn);
    void report_progress() { has_progress_ = true; }
    void release_wal();

    // Retains the external values of the transactions that end after `lsn`, with the same time
    // limit. It takes effect if a later check_validity succeeds.
    void retain_values(Lsn lsn) { value_hold_lsn_ = lsn; }

    // Invalidates the slot if `error`, from a read of its WAL, means that no peer will restore it.
    // Throws a fatal 57P03 if this node is about to copy that WAL from a standby.
    void report_read_error(const Error& error);

    // Invalidates the slot unless its restart_lsn has passed `lsn`. Returns false if the cluster
    // version cannot store `invalidation`.
    bool try_invalidate(slot::Invalidation invalidation, Lsn lsn);

    // Sets the positions of the next advance. `restart_lsn` is a record boundary. For
    // `is_caught_up`, see slot::Command. `backfill` is the state at `confirmed_lsn`.
    void set_position(Lsn restart_lsn, Lsn confirmed_lsn, const slot::BackfillState& backfill,
                      bool is_caught_up);

    // Submits `request` without waiting. It is logged exactly once, unless the node restarts.
    void request_backfill(slot::BackfillRequest request);

    // Returns Slot::last_backfill_lsn after all records that are applied now, or kMaxLsn if
    // the acquisition was revoked.
    Lsn get_last_backfill_lsn();

    // Undoes each set_position since get_slot returned `slot`. No advance may lie in between.
    void restore_position(slot::Slot slot) {
      slot_ = std::move(slot);
      is_caught_up_ = false;
    }

    // Requests the advance without waiting.
    void request_advance();

    // Returns once the advance is durable. Throws 55000 if it had no effect.
    void commit_advance();

    // Returns once the sessions of all nodes wait for the release. Does not advance the slot.
    void announce_release();

    void count_transactions(size_t count, size_t size) {
      counters_->transaction_count += static_cast<int64_t>(count);
      counters_->byte_count += static_cast<int64_t>(size);
    }

   private:
    friend class SlotService;

    slot::Command make_advance_command() const;
    const slot::Slot* find_held_slot_unlocked() const REQUIRES(service_.mutex_);

    SlotService& service_;
    const slot::SessionId session_;
    const bool is_replication_;
    slot::Slot slot_;
    bool is_caught_up_ = false;
    mutable std::atomic<bool> has_progress_ = false;  // Since the last maintenance.
    uint64_t checked_version_ = 0;
    std::atomic<Lsn> value_hold_lsn_ = kMaxLsn;
    std::shared_ptr<Counters> counters_;
  };

  // Retains all existing WAL until `start`.
  SlotService(SlotServiceOptions options, wal::Wal& wal, transaction::Database& database,
              replication::Replicator& replicator);
  ~SlotService() override;

  // Start and stop the maintenance thread, which uses the replicator.
  void start();
  void stop();

  // For the applier: publishes the database at the end of a term-start, status or slot record, and
  // applies that record.
  void apply_record(const wal::Record& record);

  // For the applier: before it publishes the begin record of a transaction, which starts at
  // `begin_lsn`, and after it has published that transaction's commit or abort record.
  void begin_chunked_transaction(Lsn begin_lsn);
  void end_chunked_transaction(Lsn begin_lsn);

  // The replicator's callbacks.
  void on_leadership_changed(const replication::Leadership& leadership);
  void on_message_received(std::string_view payload);

  // For a CHECKPOINT statement, before the redo LSN is chosen: enforces the limits and waits,
  // briefly if there is no quorum, until the resulting invalidations and off record are applied.
  void prepare_checkpoint();

  // Returns the state after the records applied so far. Call it between two records.
  std::string capture_state() const;

  // Stores the local slots and releases the WAL that no slot needs. Call it before WAL removal.
  void on_checkpoint_durable();

  // Returns true while the node lacks WAL of a valid cluster slot. Usually lock-free.
  bool lacks_slot_wal() const;

  // Returns true while the node lacks such WAL, and waits for an absent member that may have it.
  bool is_waiting_for_members() const;

  bool has_valid_cluster_slot() const;
  Lsn get_oldest_decodable_lsn() const;

  // Returns true if effective_wal_level is logical. Lock-free.
  bool is_rich() const { return is_rich_; }
  std::string_view get_effective_wal_level() const { return is_rich_ ? "logical" : "replica"; }

  // Blocks until the level and the slots are as recent as a new snapshot would be. On the primary,
  // that includes every change that any node has acknowledged.
  void wait_for_current_state();

  // Both block, also for a pending release, and omit slots whose creation has not finished.
  std::vector<slot::Slot> list_slots();
  slot::Slot get_slot(const SlotUser& user, const std::string& name);  // Throws 42704.

  // Returns the scope in which `user` means `name`. Throws 55000 if that is ambiguous.
  slot::Scope resolve_scope(const SlotUser& user, const std::string& name) const;

  // Returns the applied LSN, and the restart_lsn of a slot that is confirmed up to it.
  slot::SlotPosition get_applied_position();
  // Returns the start of the WAL that the slots need.
  Lsn get_retained_lsn() const { return retention_hold_->get_lsn(); }
  // Returns the applied LSN without the slot records that end there.
  Lsn get_lag_end_lsn();
  // Like list_slots, without wait_for_current_state.
  std::vector<slot::Slot> list_applied_slots() const;

  // Needs no mutex, because the histograms of event_log_ are thread-safe.
  const DurationHistogram& get_switch_durations(bool is_rich) const NO_THREAD_SAFETY_ANALYSIS {
    return event_log_.get_switch_durations(is_rich);
  }

  SlotStatistics get_statistics(const std::string& name) const;

  // Replaces SlotServiceOptions::limits from the next maintenance on.
  void set_limits(const SlotLimits& limits);

  // The remaining methods block the calling task. `process_id` identifies its session. If the
  // outcome cannot be learned, they throw a fatal 08007; any other error means no effect.
  slot::Slot create_slot(const SlotUser& user, const SlotCreation& creation,
                         const runtime::Transport& client);
  // A restart undoes the creation of a permanent cluster slot until this call, which must precede
  // any output to `client`. If it fails, it shuts `client` down and undoes the creation instead.
  void finish_creation(const SlotCreationId& creation, runtime::Transport& client);
  // For a creation whose client got an error elsewhere. Keeps a slot that a session has used.
  void undo_creation(const SlotCreationId& creation);
  void drop_slot(const SlotUser& user, const std::string& name, bool wait_if_active,
                 const runtime::Transport& client);

  // Logs the request to deliver the table `table_oid` again on the cluster slot `slot`.
  void resync_table(const SlotUser& user, const slot::Slot& slot, Oid table_oid);

  void set_owner(const SlotUser& user, const std::string& name, Oid owner_role_oid);

  // Sends `signal`, which is kCancel or kTerminate, to the active session of the cluster slot
  // `slot`. Returns false if that session no longer uses the slot.
  bool signal_active_session(int32_t process_id, const slot::Slot& slot, slot::Operation signal);

  // Call it before the creation of the slot `name` if its snapshot is used. A consumer may copy a
  // newly published table from that snapshot and continue on an older pgoutput slot, which omits
  // the rows that were written before the table was published. So this waits for their writers.
  // Returns false if the cluster version does not permit that; the older slots then send the rows.
  // `check_wait` is called between polls, and may throw.
  bool prepare_snapshot(slot::Scope scope, const std::string& name,
                        const runtime::Transport& client, const std::function<void()>& check_wait);

  // Returns the version of the applied slot records.
  FormatVersion get_cluster_version() const;

  // Waits until this node has applied every slot change that was committed before the call.
  void synchronize_slots();

  // For the login of a replication connection: waits until this node has applied every earlier
  // commit. If that fails, returns false if the client may want a local slot, and otherwise throws
  // 57P03, so that it tries another node.
  bool admit_consumer();

  // Drops the temporary slots of the session. Does not block.
  void end_session(int32_t process_id);

 private:
  struct PendingResult;

  // How long a session waits for a release, which takes effect later if there is no quorum now.
  static constexpr Duration kReleaseTimeout = 5s;
  static constexpr Duration kReleaseTimeoutAfterError = 1s;

  std::optional<Lsn> append_status_record(Term term, bool is_on) override REQUIRES(mutex_);
  std::optional<Lsn> append_slot_record(Term term, std::string_view payload) override
      REQUIRES(mutex_);
  void set_log_logical_info(bool is_set) override REQUIRES(mutex_);
  void set_barrier(bool is_set) override;
  bool is_barrier_complete() override;
  void enable_writes(Term term) override;
  void send_to_primary(std::string payload) override;
  Lsn get_applied_lsn() override REQUIRES(mutex_);
  WallTime get_current_time() override;
  bool is_held(std::string_view injection_point) override REQUIRES(mutex_);

  std::shared_ptr<PendingResult> submit_command(slot::Scope scope, slot::Command command);
  slot::Result execute_command(slot::Scope scope, const slot::Command& command,
                               runtime::Interrupts interrupts = runtime::Interrupts::kAll);
  [[noreturn]] void throw_quorum_timeout();
  void wait_for_start_position(PendingResult& creation);
  void wait_for_pending_releases();
  slot::Result commit_command(slot::Scope scope, const slot::Command& command);
  void release_slot(slot::Scope scope, slot::SessionId session, const std::string& name,
                    Duration timeout);
  void keep_unfinished_copies(const SlotUser& user, const std::string& source_name);
  void roll_back_creation_unlocked(slot::Scope scope, slot::SessionId session,
                                   const SlotCreationId& creation) REQUIRES(mutex_);
  void resolve_inherited_creations_unlocked() REQUIRES(mutex_);
  void remove_settled_markers();
  void end_owner_sessions_unlocked(const slot::SlotSet::Map& previous_slots) REQUIRES(mutex_);
  bool wait_for_release(const slot::Result& result, bool is_unlimited);
  bool wait_for_primary(TimePoint deadline);
  void wait_for_remote_creations(TimePoint deadline);
  Lsn find_oldest_pgoutput_start() const;
  void synchronize_local_snapshot(const std::string& name);
  void wait_for_outdated_writers(const std::string& name, const runtime::Transport& client,
                                 const std::function<void()>& check_wait);
  void announce_slot_creation_unlocked(Term term) REQUIRES(mutex_);
  void run_maintenance();
  void apply_slot_record_unlocked(const wal::Record& record) REQUIRES(mutex_);
  slot::Limits compute_limits(const disk::Decision& decision);
  void discard_backlog_wal(const disk::Decision& decision);
  bool are_sessions_lost_unlocked(const replication::PeerStatus& peer) const REQUIRES(mutex_);
  bool has_primary(const replication::Leadership& leadership) const;
  bool is_isolated() const;
  Duration update_available_duration(const replication::Leadership& leadership);
  bool has_standby_with_slot_wal() const;
  bool can_restore_slot_wal() const;
  // Returns whether this node is a non-voter that no longer has all that `slot` needs.
  bool has_discarded_slot(const slot::Slot& slot) const;
  bool try_restore_slot_wal(const replication::Leadership& leadership, Duration available_duration);
  void remove_unused_counters_unlocked() REQUIRES(mutex_);
  void expire_reader_holds_unlocked(bool is_disk_short) REQUIRES(mutex_);
  void release_values_unlocked() REQUIRES(mutex_);
  Lsn find_overdue_value_lsn();
  void save_local_slots();

  const SlotServiceOptions options_;
  wal::Wal& wal_;
  transaction::Database& database_;
  replication::Replicator& replicator_;
  const std::unique_ptr<wal::RetentionHold> retention_hold_;

  std::atomic<bool> is_rich_ = false;
  std::atomic<bool> is_slot_wal_verified_ = false;
  std::atomic<bool> has_requested_reseed_ = false;
  std::atomic<Lsn> discarded_lsn_ = kInvalidLsn;  // No slot retains the WAL before it.
  std::atomic<TimePoint> member_wait_deadline_ = kNoDeadline;
  std::atomic<TimePoint> last_member_wait_time_;
  std::atomic<bool> has_timed_out_ = false;  // A command has, and no record was applied since.
  std::atomic<TimePoint> isolation_time_ = kNoDeadline;  // Set while there is no primary.
  std::atomic<TimePoint> last_outage_time_;              // When the node last had no primary.
  // The consumers of cluster slots that this node has ended for its isolation, and not refused yet.
  std::atomic<int64_t> redirected_consumer_count_ = 0;
  std::atomic<uint64_t> version_ = 1;  // Changes with each event that can end an acquisition.

  Mutex file_mutex_;  // Taken before mutex_.
  LocalSlotFile local_file_ GUARDED_BY(file_mutex_){options_.directory};
  // The state machine calls the WAL, the database and the replicator under it, so it precedes their
  // mutexes.
  mutable Mutex mutex_;
  SlotLimits limits_ GUARDED_BY(mutex_) = options_.limits;
  slot::StateMachine state_machine_ GUARDED_BY(mutex_);
  SlotEventLog event_log_ GUARDED_BY(mutex_){state_machine_};
  // Where a slot that starts in this event starts.
  transaction::SnapshotPtr event_snapshot_ GUARDED_BY(mutex_);
  // The end of a record that may be published but is not applied.
  Lsn applying_lsn_ GUARDED_BY(mutex_) = kMaxLsn;
  std::map<std::string, std::shared_ptr<Counters>> counters_ GUARDED_BY(mutex_);
  // Of all acquisitions.
  std::map<const Acquisition*, ReaderHold> reader_holds_ GUARDED_BY(mutex_);
  Lsn oldest_retired_lsn_ GUARDED_BY(mutex_) = kMaxLsn;  // Of the retained external values.
  TimePoint oldest_retired_since_ GUARDED_BY(mutex_);
  runtime::WaitQueue state_changed_ GUARDED_BY(mutex_);
  std::set<int32_t> temporary_slot_owners_ GUARDED_BY(mutex_);
  // The process id and the source's name of each copy that awaits finish_creation.
  std::map<SlotCreationId, std::pair<int32_t, std::string>> unfinished_copies_ GUARDED_BY(mutex_);
  // Rollbacks that are applied, and whose markers still exist.
  std::vector<SlotCreationId> inherited_creations_ GUARDED_BY(mutex_);  // Marked at startup.
  std::vector<SlotCreationId> settled_creations_ GUARDED_BY(mutex_);
  std::map<NodeId, TimePoint> unreachable_since_ GUARDED_BY(mutex_);
  TimePoint available_since_ GUARDED_BY(mutex_);  // The end of the last outage.
  TimePoint last_available_time_ GUARDED_BY(mutex_);
  TimePoint release_announcement_time_ GUARDED_BY(mutex_);  // The latest one, for any slot.
  std::string_view held_injection_point_ GUARDED_BY(mutex_);

  std::optional<runtime::Worker> maintenance_worker_;
};

}  // namespace walshift::node
